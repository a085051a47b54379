# The first node's death loses the log and the requeue

**Open.**

**Found by.** A reading of the documents.

**How it showed.** Under Slurm, the death of the allocation's first node loses the job's log and its requeue.

**Cause.** The batch script, which asks for the requeue, and `srun`, which writes the log, run there.

**Fix.** None has been tried.

**Test.** None: it needs a real Slurm of several nodes, which does not start and lose one in seconds.
