# Workers disagreed about an object's first tensors

**Found by.** An attempt to break [the load of objects](../../loading-a-scripts-objects.md).

**How it showed.** After one kill, a job ended with code 70. Its object kept a window of tensors, or went through constants in a script's second `Job`.

**Cause.** Each worker saved its own record of first tensors, and a restart has had another history than the rest.

**Tried.** Forgetting a tensor that had once left. That [cut one off](a-shared-tensor-that-comes-back.md), and a restart in a second `Job` still differed.

**Fix.** All save [one worker's record](../../loading-a-scripts-objects.md).

**Cost.** One round of notes before each save of such a job.

**Test.** `test_an_object_goes_on_after_a_load_as_if_unbroken`, case `Window`, and `test_workers_agree_if_only_one_began_with_a_constant_that_is_assigned_again`.
