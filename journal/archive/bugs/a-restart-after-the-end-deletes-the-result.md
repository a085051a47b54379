# A restart after the job's end deleted its result, and the launcher exited 0

**Fixed**. **Given up** on a file system that keeps no mark, and for pruning when all restart, which is loud.

**How it showed.** In the check of promises. Rank 0 died two steps before the end, and was restarted. The others saved the result and closed. Its set-up's `rmtree(out, ignore_errors=True)` then took the
result and every checkpoint. It did so too when the others had closed after `SaveFailed`.

**Cause.** Only live members could name the job's saves. A run that had ended was taken for the last job's, whose files a first start may clear.

**Fix.** Under `ringsum run`, workers add the name of each save to a file of the launcher's before it is in place, and a process that the launcher has restarted spares those, whoever is alive.
Elsewhere a line that would destroy a checkpoint, or delete or move any file, waits [until all the run's workers have started again](start-over-lets-a-restart-delete-the-result.md). A lone
restart raises `JoinError` there, when its `join` would have.

No member is left to name the saves, and a first start must be able to open its log without waiting. So a save marks each of its files with an extended attribute, and is known by that in any format
(`test_a_lone_restart_overwrites_no_save_of_another_format`). Where there are none, as on NFS 3, the file's time is moved on by under a millisecond, to one that ends in 000007 ns, which is that test's case `none`.
One other file in a million has such a time, and a first start then waits at it as at a checkpoint. A file system with neither attributes nor nanoseconds keeps no mark. It was not run on a real NFS.

**Given up**, and loud: pruning before the join when `ringsum run` restarts all (`test_a_job_that_its_launcher_restarts_whole_may_prune_its_saves_before_it_joins`). To remove an old save is the very call with which
clearing the folder begins, and an old save may be the best. To allow it would lose confirmed saves whenever all the workers of a script that clears its folder die together.

**Test.** `tests/test_restarts_after_the_end.py`.

**Cost.** When `ringsum run` restarts all the workers, a line before they join cannot destroy that launch's saves either.

What follows is about the guesses that the present rule has replaced.

**Attacked** with next jobs, in real processes. **Found and fixed:** two ordinary ones raised at a deletion on every launch. With fixed ports the new host was taken for the old member and never asked, so a new
listener at a closed member's address now counts as company. So does a whole Gloo group, whose other workers may be at its barrier (`test_the_next_job_clears_its_folder_...`).
A deletion before that group was made, or under NCCL, still raised, and no longer does. On etcd, next jobs got past their deletions, with fixed ports too.

**Attacked again,** for false company. A closed member that lives on, with a child that it forked, does not pass for a listener. A replica's own Gloo group did pass, [which is fixed](a-restarted-replica-clears-the-jobs-saves.md).
Another program that listened at a closed member's very address passed too, until [the observer was mended](a-new-worker-on-an-old-port-passes-for-the-old.md).

**The present rule was attacked** too, and [one hole was closed](start-over-lets-a-restart-delete-the-result.md#attacked).

**Attack on the mark by time**, by reading. Times are only rounded up, so two saves may tie within a millisecond and never swap. A save may pass another file that was written less than a millisecond after it.
A file system with neither attributes nor nanoseconds is that test's case `seconds`, which is expected to fail.

**Given up** for that case. With no mark, a save of an unknown format is a file like the last launch's log. It was tried to take every file that is not empty for a save. A first start that opened its old log for writing then waited 7 s at an empty store,
and raised `JoinError` if the store was not up in time, on every file system. Both take no time without that change.
