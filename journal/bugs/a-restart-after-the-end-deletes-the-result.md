# A restart after the job's end deleted its result, and the launcher exited 0

**Fixed** under `ringsum run`. Under other launchers, **fixed** if the others closed without this worker, and otherwise **open**.

**How it showed.** In the check of promises. Rank 0 died two steps before the end, and was restarted. The others saved the result and closed. Its set-up's `rmtree(out, ignore_errors=True)` then took the
result and every checkpoint. It did so too when the others had closed after `SaveFailed`.

**Cause.** Only live members could name the job's saves. A run that had ended was taken for the last job's, whose files a first start may clear.

**Fix.** Under `ringsum run`, workers add the name of each save to a file of the launcher's before it is in place, and a process that the launcher has restarted spares those, whoever is alive.
Elsewhere the run's note says who closed. If others did and this worker did not, a line that would destroy a checkpoint, or delete or move any file, waits until one of those is at a rendezvous, as in a next job it soon is. A lone
restart raises `JoinError` there, when its `join` would have.

**Open**, under other launchers. A worker that had itself closed, or whose run nobody closed, sees just what the next job's worker sees. In a ring of more than 16 the note omits members that closed, so
only a worker that the view has dropped knows. Files of other formats may be overwritten, or a next job that meets over Gloo first would hang at its log.

**Test.** `tests/test_restarts_after_the_end.py`, in which `test_another_launchers_restart_deletes_no_save_of_a_run_that_it_had_closed` is expected to fail.

**Cost.** When `ringsum run` restarts all the workers, a line before they join cannot destroy that launch's saves either. After a job that lost rank 0, a next one of that name that deletes files
while its other workers wait for rank 0 outside ringsum needs `RINGSUM_START_OVER=1`.

**Attacked** with next jobs, in real processes. **Found and fixed:** two ordinary ones raised at a deletion on every launch. With fixed ports the new host was taken for the old member and never asked, so a new
listener at a closed member's address now counts as company. So does a whole Gloo group, whose other workers may be at its barrier (`test_the_next_job_clears_its_folder_...`).
**Open**, and loud: a deletion before that group is made, or under NCCL, and pruning before the join when `ringsum run` restarts all. Each is a known issue with a test. On etcd, next jobs got past their deletions, with fixed ports too.

**Attacked again,** for false company. A closed member that lives on, with a child that it forked, does not pass for a listener. A replica's own Gloo group did pass, [which is fixed](a-restarted-replica-clears-the-jobs-saves.md).
Another program that listened at a closed member's very address passed too, until [the observer was mended](a-new-worker-on-an-old-port-passes-for-the-old.md).
