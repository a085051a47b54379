# With one pass over a short step, running statistics saw its repeats

**Now.** Ended by [the rule for a step's batches](../../a-steps-real-batches.md): no repeat fills a step.

**Found by.** A comparison with a pass for each batch.

**How it showed.** BatchNorm's count and mean were 6 and 9.6, for 4 and 5.52.

**Cause.** The statistics were put back only after a backward pass of repeats.

**Fix.** They are also put back when the first real batch is given. If the script reads ahead, they are put back again once it has called the wrapper on all the repeats. A script that takes a real batch before its first call is refused.

**Cost.** None.

**Still open.** A script that reads ahead and never calls the wrapper.

**Test.** `test_one_pass_over_a_short_step_leaves_no_repeat_in_running_statistics` and `test_running_statistics_have_no_repeat_if_batches_are_read_one_ahead`. `test_running_statistics_have_no_repeat_if_a_part_is_called_on_batches_read_ahead` is expected to fail.
