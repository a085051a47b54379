# Micro-batches of unequal size count alike

**Given up.** It is what DDP gives for the same batches.

**How it showed.** With `lengths=`, and in an epoch's last step, a sample counted up to 1.7 times as much as another of
the same step.

**Cause.** The script divides each micro-batch's mean by the accumulation, and the Loader cuts a share into batches that
differ in size.

**Fix.** None is possible. Seven samples make no two batches of one size, unless one is repeated or left out. Scaling
each pass by its batch's size would mend a loss that is a mean over samples, and spoil one that is a sum, or is divided
by the step's frames, which are right now. ringsum sees the same calls from all three. An error would refuse every
script with accumulation whose dataset does not divide.

**Test.** `test_the_micro_batches_of_a_step_are_of_one_size`, in `tests/pytorch/test_right_data.py`, is expected to
fail. Divide each micro-batch's summed loss by the step's total, and give that to `model.weigh`.

**Cost.** None.

**Attack.** A copy of the reproducer gave the same micro-batches to real DDP. Each worker's samples weighed the same
relative to each other, and a step's heaviest was 1.25 and 1.67 times its lightest under both.
