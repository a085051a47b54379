# A requeued Slurm job could never start on etcd

**Fixed**, for a requeue that Slurm announces, and for a finished job that is launched again with a new secret.

**How it showed.** The guide's script drew a new secret at each start, under the same job's name, and every worker was
refused the first run's keys (`requeued_job_cannot_start`).

**Cause.** etcd keeps a job's keys for good, and they are sealed with its secret.

**Fix.** The guide's script keeps its secret. A script that still draws a new one works too: if `SLURM_RESTART_COUNT` is
set and the job's keys cannot be read, the requeue takes keys of its own. Without that variable a wrong secret is still
an error, since it may be a running job's. A copy of the reproducer was adapted to set the variable on the requeue, as
Slurm does.

**Test.** `test_a_requeued_job_starts_on_etcd_with_a_new_secret` and
`test_a_requeued_job_does_not_wait_for_its_silent_machines`.

**Cost.** With a new secret, a requeue knows nothing of the last run, and `ringsum status` needs the same
`SLURM_RESTART_COUNT` to find it.

**Attack.** The rule on `SLURM_RESTART_COUNT` took a part of the job for the whole: see
`a-requeued-task-shuns-its-running-job.md`.

## A new secret after a finished run

The reproducer as written sets no `SLURM_RESTART_COUNT`. Its workers see keys that their secret does not verify, as do workers that are
given a wrong secret while the job runs. But its first run has finished, and the keys can be read without the secret.

**Fix** (`registry.rs`). A view of another secret is taken for deleted if the note beside it says that members have closed, no checkpoint is
owed a resume, and the other members refuse a bare TCP connection. Three things could go wrong with that:

- *The finish is not verified.* But members of a live run treat a forged one as they treat the loss of their keys, and put their view back. So
  the forger gains only what deleting the keys gave already.
- *A mistyped secret comes first.* Each new secret has a rendezvous key of its own, and the view is replaced only by a full roster. So one worker
  overwrites nothing.
- *Two launches come with two secrets.* They swap the same key, and the loser is refused. A requeue that takes keys of its own leaves a mark, after which
  the usual keys never count as finished.

A run that was killed, or whose unnoted members are silent, still refuses another secret. It may be alive, and nobody can ask it.

**Test.** `test_a_finished_job_is_launched_again_on_etcd_with_a_new_secret`, and `tests/test_new_secret.py` for the cases above. The reproducer says OK
as written.

**Cost.** The worker with the mistyped secret waits, and names the secret every 10 s, where it was refused at once. A run that followed another secret reads etcd
two more times to find its rendezvous. Whoever can write to etcd can have workers open connections, on which nothing is sent, to addresses of its choice.

**Attack.** It made a new bug. A frozen run whose keys had been deleted, or replaced, woke after a later run of another secret had finished. It took that run's keys
for deleted, put its own view back, and trained on in silence. A worker that has joined now takes only the run that it followed for deleted, and is refused by
any other, as before (`test_a_run_that_wakes_does_not_go_on_over_a_later_one_that_has_finished`). So a finish that is forged from another run stops a ring, as any forged
value does, until the key is deleted. Mixed secrets and counts of requeues were read: each ends in one run or a refusal.
A second reader found no more, but for a cost: a worker that restarted into the new run has followed none, so only a founder can mend an etcd that is rolled back to the old one.

With fixed ports, a new worker answered the knock. [That is fixed](a-new-worker-on-an-old-port-passes-for-the-old.md), and the knock is now a handshake.
