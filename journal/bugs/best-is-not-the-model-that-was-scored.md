# "best" was not the model that was scored

**Fixed.**

**Found by.** A black-box check of `Job` at 02a09384.

**How it showed.** A task swapped averaged weights in, an evaluation saved "best", and the training weights were put back. The export scored 0.123, where "best" had been saved for 0.099.

**Cause.** The state was taken after all the tasks that were due.

**Fix.** After a tagged save, later tasks wait until it is confirmed. They stay on the agenda, so a resume from that checkpoint runs them.

A task that itself changes the weights after the call is refused, and told to move those lines. A snapshot at the call was rejected: it would be the newest checkpoint, and a resume could not run the rest of that task.

**Cost.** One more round after such a save. Two tasks that each save a tag now write two checkpoints. The refusal comes at the first such save, and not at the start.

**Test.** `test_a_tagged_save_has_the_weights_from_before_the_next_task_and_resumes_with_that_task`, `test_a_task_that_changes_the_weights_after_its_tagged_save_is_refused`
