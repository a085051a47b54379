# A frozen worker keeps its seat

**Open.**

**Found by.** A trial of real agents under faults.

**How it showed.** A `Job`'s worker that hangs or is frozen keeps its place while its agent lives, though a spare is idle.

**Cause.** A seat falls free only when its workers end or its agent is silent.

**Fix.** None has been tried.

**Test.** `test_a_spare_replaces_a_host_whose_worker_stays_frozen` is expected to fail. It runs the real agents and rules, with stand-ins for the workers, the store and
the clock. None shows the slow replacement of a worker that hangs in its start.
