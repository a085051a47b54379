# Micro-batches of unequal size count alike

**How it showed.** With `lengths=`, and in an epoch's last step, a sample counted up to 1.7 times as much as another of
the same step.

**Cause.** The script divides each micro-batch's mean by the accumulation, and the Loader cuts a share into batches that
differ in size.

**Fix.** None. DDP does the same with such batches, and only the script knows whether its loss is a mean over samples or
frames.

**Test.** `test_the_micro_batches_of_a_step_are_of_one_size`, in `tests/pytorch/test_right_data.py`.

**Cost.** None.

**Open.** The test is expected to fail. Divide each micro-batch's summed loss by the step's total, and give that to
`model.weigh`.
