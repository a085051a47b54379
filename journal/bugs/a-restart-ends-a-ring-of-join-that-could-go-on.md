# A restart ends a ring of join that could go on

**Fixed.**

**Found by.** An independent attempt to break [the agents' new rules](../silence-is-no-proof.md), on real processes, before their release.

**How it showed.** With `min_workers=3` on three hosts, one preemption had the survivors killed, and the job failed, where a replacement used to mend it. A survivor that had given up and closed its ring was killed in its save.

**Cause.** Rings of `join` had begun to say that they were stuck. Only a step took that back, and the agents restarted on however few hosts were left.

**Fix.** A thread takes the word back once the script has stopped calling, has closed its ring, or sends a newcomer the model. The word carries the script's `min_workers`, and counts only while enough hosts have places.

**Cost.** A script that sleeps over 5 s between short calls is not restarted.

**Test.** `test_a_worker_is_stuck_only_while_it_calls_in_vain`, `test_a_ring_that_needs_all_its_workers_waits_for_a_replacement_and_is_not_restarted`.
