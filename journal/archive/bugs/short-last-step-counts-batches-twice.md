# A last step that was short of batches counted some twice

**Fixed**, and **given up** for a script that makes one pass of all of a step's batches.

**How it showed.** With accumulation 3 and 5 batches on each worker, the fourth counted twice. After the first fix it
still did if the script took its batches ahead, and under Lightning with a stream of no length.

**Cause.** The step was filled with repeats. Its lower weight cancelled out, since every worker's was as low.

**Fix.** The repeats come first, and `.grad` is cleared before the first real batch. The step is then DDP's. If the
script takes batches ahead, and has made a step with a pass for each, `.grad` is cleared after as many passes as there
were repeats. Lightning gets the same.

**Test.** `test_a_last_step_that_is_short_of_batches_counts_each_once` in `tests/pytorch/test_right_data.py`, and
`test_lightning_counts_each_batch_once_when_a_stream_ends_inside_a_step` in `test_spare_batches.py`.

**Cost.** The repeats still pass through BatchNorm's statistics. A script that sorts a step's batches may have another
one taken back than the repeat.

**Given up.** A part of one pass cannot be taken back. The loop cannot end early for that worker, since others may have
batches left. To cut the real batches into as many pieces as the step has was tried on a tensor: 4 samples
in 3 pieces make BatchNorm raise, and a stream's batch may be any object. An error would come only at an epoch's end, or after a fault, and end a job for one batch. Trainer before
5.27 counts its own batches, and keeps the repeats with a warning. Test:
`test_a_short_last_step_counts_each_batch_once_if_the_script_makes_one_pass_of_them_all`.

**Attack.** Two holes were found later, both in healthy jobs, and fixed. A sparse gradient kept its repeats after `zero_grad(set_to_none=False)`, since
zeroing its `detach()` changes nothing (`test_the_repeats_of_a_sparse_gradient_are_taken_back`). A script that made no pass of a repeat was thought to take
its batches ahead, and lost a real one. It must now have been seen to (`test_a_script_that_makes_no_pass_of_a_repeat_loses_no_real_batch`).
