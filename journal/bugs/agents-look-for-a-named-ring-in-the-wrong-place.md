# Agents look for a named ring in the wrong place

**Fixed.**

**Found by.** An independent attempt to break [the agents' new rules](../silence-is-no-proof.md), on real processes, before their release.

**How it showed.** In a script that gave `job=`, no spare replaced a dead host for 600 s. In a script's second job, spares took the first job's closed ring for proof, and two rings stepped. With `host=`, a stuck ring was not restarted.

**Cause.** The agents looked for the ring under the launch's name, and for its members under their own names for hosts.

**Fix.** Each report has the name of its workers' latest ring. A member on an unknown host is found by its rank. If the store has no such ring, as when the script uses another, a silent seat is given away once the others have gone on for 90 s.

**Cost.** A script with a store of its own waits 100 s for a spare, and not 16.

**Test.** `test_a_spare_replaces_a_dead_host_of_a_ring_that_its_script_has_named`, `test_a_stuck_ring_is_restarted_though_its_script_names_its_hosts_itself`. The tests of cuts name their rings too.
