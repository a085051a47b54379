# A pause can look like a failure

**Open.**

**Found by.** A reading of the code, and a trial on Slurm.

**How it showed.** `ringsum pause` can fail though the job has paused, and Slurm shows a paused job as FAILED.

**Cause.** The command hears only from the members that it asks, which may all die before they answer. The batch script exits with 76, and Slurm calls any code but 0 a
failure.

**Fix.** None has been tried.

**Test.** None: the first needs deaths between the confirmation and the answer, and for the second no code is right, since 0 would say that the job has finished.
