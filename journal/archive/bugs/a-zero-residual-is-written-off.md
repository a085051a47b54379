# A residual of norm 0 was written off

**Fixed.**

**How it showed.** Once in the check of the promises. A worker was frozen, a second process took its name, and their machine was cut off
until the name had been written off. Both then came back at once. Three rings followed within 0.3 s, and the last listed a
write-off of norm 0. Every sum and model was right. That run was not repeated; the decision that it came to is, in a unit test.

**Cause.** A member that is admitted from zero has a version that counts after one step, and there are two ways to a write-off of norm 0 if its
namesake then takes its place. It was skipped in that step, and its residual is zero. Or the norm that was heard is from before that step.

**Fix.** A norm of zero is believed only if it came with the vote of the worker's last sum, and then nothing is written off. Any other zero is
unknown, and so NaN. At first any later zero was believed too, and the simulator, whose residuals now have norms, lost one silently.

**Test.** `no_write_off_has_a_norm_of_zero`.

**Cost.** None.

**Attack.** In 25 jobs of threads, a worker was lost just after it had abstained, been skipped, sent zeros, been refused, flushed or restarted, with gradients
of 1, 1e-30 and 1e-41, at three ranks, or with other widths. Every residual that was not zero was written off, with its true norm.
