# A time limit cuts the export off, and the job succeeds

**Fixed.** A run of the documented sbatch script on Slurm found it at a7a2fd91.

**How it showed.** Rank 0 died of the warning with half of its file written. Slurm showed COMPLETED.

**Cause.** The rules left out a finisher that was signalled or silent, and took the others' zeros.

**Fix.** After a signal or a lost host the script runs again, or the job ends with 75. An independent attack found that the first version missed a drain while other scripts still ran, and failed the job for any lost finisher.
The second stopped all workers at such a drain, and so killed a healthy export. The rules now wait for the other scripts, and end with 75 at once if too few hosts are left, where they first waited half an hour.
[Stated reasons](../../stated-reasons.md) have since replaced these rules.

**Cost.** What follows a `Job` in its script may run twice.

**Test.** `test_a_job_succeeds_only_once_its_export_is_whole`, in `tests/launch/test_launches_in_a_row.py`.
