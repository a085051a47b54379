# A restart entered its script's second job with the first one's data

**How it showed.** Two jobs in a row had the same tensors. A worker that was killed in the second ran the first one's lines again,
was admitted, and its gradients counted. As rank 0 it wrote the second job's weights over the first one's result. A tester of the
operator's tools found it, in one script and in two commands of one shell.

**Cause.** Only a process knew which runs it had closed, and a run did not say which of the launch's jobs it was.

**Fix.** `career.py`. Each rank keeps a key in the store, with the job that it wants, the last run of each job, and which of those finished.
A job is a command line, the text of the lines that join, the tensors, and a count within the process. A worker is refused if its job's
run has finished and it, or one of four members, has gone on to another job. Founders also refuse a first worker of that kind, whose state
they were given. None of this is in the workers' shared settings, since command lines and paths may differ, and a job that the store does not
know, as after an edit, is admitted.

**Test.** `tests/test_jobs_in_a_row.py`.

**Cost.** Such a restart fails, and the job goes on without it, though a next one waits for all its workers. So does one that skips the finished turns of a loop, unless each job has its
own name. About eight calls to the store for each `join`, and up to 8 s if it is silent.

**Open.** Two processes with one command line, told apart by a variable or a file, are one job to ringsum. The environment differs from one
restart to the next, so it cannot count. Members do not put these keys back in a store that has lost them, and a store that is down refuses
nobody. The first has a test that is expected to fail.

**Attacked.** The first cases now end in a refusal, in one script, in two commands and under Trainer. But a worker whose name has no record, as one
that is added or replaces a lost host, still enters the second job with the first one's data, in silence. Three things that worked before are refused:
a whole relaunch of an earlier command, if the store is silent while it starts, since stale records pass for workers that have gone on; the restart of a
single job that joins from another line when it resumes, once a resumed launch has finished on that store; and the restart of a loop that skips its
finished jobs, after which the others fail too, since the next job waits for it.

**A tester of this fix found** three faults, now fixed with a test each. A whole relaunch was refused if the store had missed its start, by records that were stale. A worker with no record of its own,
as one that is added, still entered the second job. And a restart that resumes by another line was refused for an earlier launch's sake, so a job that is entered anew now forgets those that followed it.
A restart that skips finished turns makes the very calls of one that does not, so `test_a_restart_may_skip_the_finished_turns_of_a_loop_of_jobs` is expected to fail.

**Attacked again.** The earlier scripts were run again, and the new guard was read. The three faults are gone, for an added and for a renamed worker too. A restart that skips finished turns is still refused. No new fault was found.
