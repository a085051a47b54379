# A starved listener turns real peers away

**Fixed.**

**Found by.** A test that failed once under heavy load, `a_thousand_peers_that_dial_at_once_are_all_accepted_even_if_accept_is_cancelled`.

**How it showed.** With 16 copies of that test on one core, all 16 failed. Dials ended with "Connection reset by peer".

**Cause.** A listener with 512 handshakes under way hangs up on those that have shown no ticket within 20 ms. A real peer takes that long if either end waits for a core. It dialled again only four times.

**Fix.** After a hang-up that came late enough to be of this kind, a peer dials again up to 32 times. All 16 copies then pass, in 21 to 53 s of the test's 60.

**Cost.** A proxy that accepts, and hangs up after 20 ms or more, is dialled 33 times instead of 5 before the dial fails, unless the caller's timeout comes first.

**Test.** `a_peer_that_is_taken_for_an_idler_again_and_again_gets_in`.
