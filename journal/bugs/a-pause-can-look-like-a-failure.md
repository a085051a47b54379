# A pause can look like a failure

**Partly fixed.**

**Found by.** A reading of the code, and a trial on Slurm.

**How it showed.** `ringsum pause` can fail though the job has paused, and Slurm shows a paused job as FAILED.

**Cause.** The command hears only from the members that it asks, which may all die before they answer. The batch script exits with 76, and Slurm calls any code but 0 a
failure.

**Fix.** If the workers have gone, the command takes the word of the roster, which keeps that an ordered pause has saved. If all workers and their agents die at that moment, nobody is left who knows. Slurm has only COMPLETED and FAILED for a script that has ended, and the first would start the jobs that depend on this one, so code 76 stays, and the guide explains it. `scontrol requeuehold` was weighed: the documented resume, a new `sbatch`, would leave the held job in the queue for ever.

**Cost.** None.

**Test.** `test_pause_takes_the_agents_word_if_the_workers_that_it_asked_have_gone`. `test_the_batch_script_does_not_leave_a_paused_job_as_failed` is expected to fail.
