# A worker that was lost between a validation's loop and its sum took its share with it

**Fixed**, by an error that a script can catch.

**How it showed.** The check of the promises found samples unread in a real run, and the partial score could pass for
the best.

**Cause.** The script holds the metric, and its sum goes on without a worker that is gone. The window was wider than it
looked: a fast worker answers the last roll call early, and counts in it though it dies while it waits for the slowest.

**Fix.** The roll is called until it is whole twice running, which leaves only the moment before the sum. Until the next
save or the top of the loop, a reduction or gather that lacks a reader raises `WorkerMissing` on all, and says to
validate again. ringsum cannot do that itself, since the script has left the loop, and the dead worker's numbers are
nowhere else.

**Test.** `test_a_validation_is_whole_if_a_worker_is_lost_between_its_loop_and_its_sum` in
`tests/pytorch/test_right_data.py`; `test_a_validation_is_read_again_for_a_worker_that_dies_waiting_for_the_others` and
`test_only_a_sum_that_may_be_a_validations_needs_its_readers` in `test_right_data_variants.py`.

**Cost.** One more small gather in each validation. A death in that window ends a job that does not catch the error.
The recipe catches it, which takes five more lines. An unrelated sum in the window raises too.

**Attack.** A kill just before the recipe's sum ended the whole job. The recipe now validates again:
`test_it_validates_again_if_a_worker_is_lost_just_before_the_sum`, in `tests/pytorch/test_recipe.py`. By reading: with
the sum straight after the loop, the window is one small gather. It lasts until the next save or step for a script that
makes another sum or gather, which cannot be told from a second metric's. With plain PyTorch, none of ringsum's own calls
raises it.
