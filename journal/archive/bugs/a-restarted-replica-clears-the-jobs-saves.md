# A restarted replica could delete the job's saves before it wrapped

**Fixed.**

**How it showed.** In an attack on [the guard after a job's end](a-restart-after-the-end-deletes-the-result.md). A process with a replica's environment cleared its folder, and took a confirmed save with it.

**Cause.** The guard read a replica's environment as a plain worker's, in three ways.

- With neither Slurm nor `RINGSUM_JOB`, it asked for the job by the id of that server's own `torchrun --standalone`. It found no run, even while the job was training.
- After the end, it took its name from `RANK`, which counts the replica's processes, and so found itself among those that had closed.
- It took the replica's own Gloo group for the whole job's, if there were as many processes as replicas.

**Fix.** Where `RINGSUM_REPLICA` is set, the job and the name are those that wrapping will use, and a Gloo group is no company.

**Test.** The three tests with `replica` in their names in `tests/test_restarts_after_the_end.py`. Each lost the save without the fix.

**Cost.** After a run that ended without one replica, that replica of the next job waits at a deletion until another has come to wrap, as a plain worker does.

**Attacked,** by reading only. `replicas.DataParallel` already gave `join` its name and a job that ignores torchrun's id, so no replica joins under another name unless it passes `job=None`.
Two jobs on one store with neither Slurm nor `RINGSUM_JOB` share `default`, as they did before.
