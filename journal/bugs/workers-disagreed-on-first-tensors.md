# Workers disagreed about an object's first tensors

**Found by.** An attempt to break [the load of objects](../loading-a-scripts-objects.md).

**How it showed.** After one kill, a job ended with code 70. Its object kept a window of tensors, or went through constants in a script's second `Job`.

**Cause.** A tensor that had left the state could count as a first one again, and only some workers still knew it.

**Fix.** One that has left never counts again. A worker that replays looks in every round, as the rest do.

**Still open**: in a second `Job`, an object that keeps assigning the constant with which it began. A restart begins with a copy of that, and differs.

**Cost.** One `state_dict()` of such an object in each replayed round.

**Test.** `test_an_object_goes_on_after_a_load_as_if_unbroken`, case `Window`. `test_workers_agree_if_only_one_began_with_a_constant_that_is_assigned_again` is expected to fail.
