# A deadly batch took good ones with it

**Fixed.**

**Found by.** A model that ran jobs under faults.

**How it showed.** On two workers with four micro-batches, four batches were dropped for one.

**Cause.** They shared each victim's step.

**Fix.** After two victims a batch is tried alone, and only then can it be dropped. A stream's is tried last in a shortened step, since it cannot be
put first.

**Cost.** A few short steps after two deaths.

**Test.** `test_a_deadly_batch_takes_none_of_its_workers_other_batches_with_it`.
