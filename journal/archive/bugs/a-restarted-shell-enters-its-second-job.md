# A restarted shell's first command enters its second job

**Ended since.** [A name serves one job](../../a-name-serves-one-job.md), so a second job of one name is refused in the first run, and commands are no longer compared. The account below is of the time before.

**Fixed.** An earlier check knew it, and a kill of a real shell showed it at a7a2fd91. **It stays open for two commands that differ only in their environment or input.**

**How it showed.** Outside `ringsum run`, `train.py first && train.py second` was killed and restarted in the second job. Both jobs got the sum 201, for 3 and 300.

**Cause.** Only `ringsum run` counts a shell's jobs across its processes.

**Fix.** A worker carries a digest of its command line and folder. A run's view lists those that finished the runs before it, and admits none of them.
An independent attack found that the first version missed a restart that came as the second job gathered, if each worker had its own `--rank`.
Comparing a restart with the last bearer of its name was the other way. It would refuse `train.py || train.py --resume`, unattended, with no sign of a second job.

**Cost.** Up to five bytes a member in a view, and as many for each finished command. If only some workers change their command between two runs, those that did not are refused at the start.

**Test.** `test_a_shells_finished_command_does_not_enter_a_later_ones_job` and its neighbour in `tests/core/test_jobs_in_a_row.py`. The open case is the expected failure there.
