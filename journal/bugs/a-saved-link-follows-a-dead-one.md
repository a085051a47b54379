# A saved link is put where the last one's target was

**Open.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes without its trigger.

**How it shows.** A script saves `steps/n` and removes `steps/n-1`, and then saves a link to it as `out/last`. `steps/n-1` comes back as a link to `steps/n`, and so on. After 40 saves, all confirmed, `out/last` cannot be opened (P8). The checkpoint itself is whole.

**Cause.** `led_to` follows a link out of its folder unless that leads to another name's save, and a link that leads nowhere shows none.

**A fix to try.** Never follow a link to put a link in its target's place.

**Test.** `test_a_saved_link_is_replaced_though_its_target_has_been_removed`, expected to fail.
