# A slow joiner holds back the joiners behind it

**Open.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** Four workers restarted, one behind a link of a tenth of the rate. The ring lacked its quorum for 68 s, and not for 8.

**Cause.** A rack's joiners form a chain in the order of their arrival, and a relay is given up only after 5 s of silence.

**Fix.** None has been built yet. A joiner should time an occasional chunk from a donor. Steady requests would flood the rack's uplink.

**Test.** `test_a_joiner_does_not_wait_behind_a_slower_one` is expected to fail.
