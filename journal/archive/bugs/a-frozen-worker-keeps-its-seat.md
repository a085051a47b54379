# A frozen worker keeps its seat

**Fixed.**

**Found by.** A trial of real agents under faults.

**How it showed.** A `Job`'s worker that hangs or is frozen keeps its place while its agent lives, though a spare is idle.

**Cause.** A seat falls free only when its workers end or its agent is silent.

**Fix.** The roster lists the workers without which the ring goes on. A first version missed one that hangs in its loss, which stays a member and is only skipped. After `--grace` their agent states that it ails, and a spare takes over. The same holds for a restart, or a spare's worker, that has not come to `join`.

**Cost.** A start that takes longer than `--grace` is taken for a hang, once for each spare.

**Test.** `test_a_spare_replaces_a_host_whose_worker_stays_frozen`, `test_a_spare_replaces_a_host_whose_restart_hangs_before_it_joins`.
