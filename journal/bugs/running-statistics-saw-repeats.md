# With one pass over a short step, running statistics saw its repeats

**Found by.** A comparison with a pass for each batch.

**How it showed.** BatchNorm's count and mean were 6 and 9.6, for 4 and 5.52.

**Cause.** The statistics were put back only after a backward pass of repeats.

**Fix.** They are also put back when the first real batch is given. A script that takes all its batches first, and then calls the model on each, is refused. One that reads just one batch ahead still leaves one repeat in them.

**Test.** `test_one_pass_over_a_short_step_leaves_no_repeat_in_running_statistics`.

**Cost.** None.
