# Lightning could not resume from a checkpoint inside a step

**How it showed.** With accumulation and `train_time_interval`, the run's only checkpoint raised `Unsupported` at every resume.

**Cause.** Lightning's count of batches was inside a step, and the loader's place was at a step's start.

**Fix.** The resume moves Lightning's counts back to the start of that step, where the weights are the same.

**Test.** `tests/pytorch/test_lightning_faults.py`, case `resume_from_inside_a_step`, which ends with the bits of a run
that never stopped.

**Cost.** That step's first batches are made again. DDP drops their gradients.

**Attack.** Only read. Nothing was found.
