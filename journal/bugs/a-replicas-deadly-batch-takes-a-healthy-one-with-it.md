# A replica's deadly batch takes a healthy one with it

**Fixed.**

**Found by.** An attempt to break the new rules of blame.

**How it showed.** Under replicas, the sound batch of a dead worker's other process was dropped with the deadly one.

**Cause.** A replica's processes die together, and their hands travel together, so both batches had four victims.

**Fix.** Only the first of a replica's seats that has a feared batch tries one in a round.

**Test.** `test_a_deadly_batch_takes_no_batch_of_its_replicas_other_process_with_it`.
