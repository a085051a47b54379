# The first node's death loses the log and the requeue

**Partly fixed.**

**Found by.** A reading of the documents.

**How it showed.** Under Slurm, the death of the allocation's first node loses the job's log and its requeue.

**Cause.** The batch script, which asks for the requeue, and `srun`, which writes the log, run there.

**Fix.** In `job.sbatch`, a task whose agent has paused asks for the requeue itself if the job runs without its first node. **The log is still lost until that requeue**: `srun` writes it, and the other way is a file for each node.

**Cost.** A shell in front of each agent.

**Test.** `test_a_job_whose_script_dies_with_the_first_node_still_saves_at_the_warning`.
