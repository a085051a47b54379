# A time limit cuts the export off, and the job succeeds

**Fixed.** A run of the documented sbatch script on Slurm found it at a7a2fd91.

**How it showed.** Rank 0 died of the warning with half of its file written. Slurm showed COMPLETED.

**Cause.** The rules left out a finisher that was signalled or silent, and took the others' zeros.

**Fix.** After a signal the script runs again, or the job ends with 75. A finisher whose host is lost fails the job.

**Cost.** A host that is lost between its `Job`'s end and its script's now fails a job whose checkpoint is safe.

**Test.** `test_a_job_succeeds_only_once_its_export_is_whole`, in `tests/launch/test_launches_in_a_row.py`.
