# A frozen worker keeps its seat

**Fixed.**

**Found by.** A trial of real agents under faults.

**How it showed.** A `Job`'s worker that hangs or is frozen keeps its place while its agent lives, though a spare is idle.

**Cause.** A seat falls free only when its workers end or its agent is silent.

**Fix.** The roster lists the workers without which the ring goes on. A first version missed one that hangs in its loss, which stays a member and is only skipped. After `--grace` their agent states that it ails, and a spare takes over. **A hang before a worker's first ring is left as it was**, since nothing tells it from a slow start but `join_timeout`.

**Cost.** None.

**Test.** `test_a_spare_replaces_a_host_whose_worker_stays_frozen`.
