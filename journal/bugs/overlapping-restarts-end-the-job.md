# A store's restart that overlaps restarts of most workers ends the job

**How it showed.** **Open.** Of three workers one is down, the coordinator restarts, and a second is killed before the
store is restored. Both come back with their files, and the third refuses to go on
(`restarts_with_good_disks_end_the_job`).

**Cause.** The survivor cannot rule out that the other two made a later ring without it, which the store has forgotten,
and committed steps in it.

**Fix.** None that is sound was found. Only the dead processes knew. Their residuals' stamps name the last ring in which
they counted, but a worker may come back with an old disk, which looks like one that went no further, and the files are
not synced. Trusting them could commit a step's number twice, with different sums. So the refusal stays: resume from a
checkpoint, and use etcd, which does not forget at a restart of one member.

**Test.** `test_a_job_survives_restarts_of_most_workers_that_overlap_the_coordinators`, expected to fail.

**Cost.** None.
