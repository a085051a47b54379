# Ctrl-C in a `Loader`'s short step ended the job

**Found by.** The check of the promises on training, which then excused it.

**How it showed.** A script that cleared `.grad` and repeated its passes, as the guide says, raised `Unsupported`.

**Cause.** The loader went on counting passes, and so could not tell which were of spare batches.

**Fix.** It counts afresh if every `.grad` that the last pass left has been cleared, and the script has called the wrapper more often than its batches explain. Without that second sign, clipping a spare batch's zeros passed for a repeat. The step is still refused unless it then has a pass for each batch.

**Cost.** Each pass of a short step looks at every parameter.

**Still open.** A short step still raises if Ctrl-C comes between two passes or in a run's first step, or if the script takes its batches ahead or never calls the wrapper.
So do a collective, and a replica's `backward()`. No fix was built: the script cannot tell whether its call has counted, and holding the signal would leave a job that waits for a peer deaf to Ctrl-C.

**Test.** `test_a_short_step_survives_ctrl_c_in_any_pass`. `test_a_collective_can_be_repeated_after_ctrl_c` is expected to fail.
