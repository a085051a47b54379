# A name serves one job

## The problem

A script could run several jobs under one name, as over folds. A restart begins with the first of them, so it could sum its first job with the others' second, with no error.
Earlier fixes tried to tell such jobs apart after the fault: by a digest of the command line and folder, by counts of jobs in a process and in a shell, and by whether `multiprocessing` had spawned the worker.
Six scripts fooled those guesses, and the guesses refused three honest ones. The accounts begin at [K7](archive/bugs/a-restarted-shell-enters-its-second-job.md).

Three more bugs were of the same kind. A store that had lost a job [passed for a new one](archive/bugs/an-empty-store-hides-a-silent-run.md). The launcher assumed that [only rank 0 matters](archive/bugs/a-rerun-lacks-a-ranks-part.md) after a `Job`.
And a finished `Job` [was judged again](archive/bugs/a-finished-jobs-rerun-fails.md) under another `WORLD_SIZE`.

## 1. A worker finishes a job once in each start

A worker that [has been given a step](archive/bugs/an-interrupted-join-spends-the-name.md) *finishes* its job when it closes its ring, leaves, lets go of a healthy ring, or ends with it open. It then writes a *mark* in the store, under a key of its own, with a digest of its *start*.
`join` reads that key, and refuses a worker whose start has finished this name. So a script or shell with two jobs under one name fails in its first run, with no fault. One that has passed has a name for each job, and no restart can enter the wrong one.

- **The start** is what a launcher states: the generation, the counts of restarts and requeues, Slurm's job, the `srun` or `mpirun` that started all workers, and each start of a worker by `ringsum run` or torchrun.
  A torchrun counts only if it started the whole job, or in lockstep, where its own rendezvous decides who meets. By hand there is only `RINGSUM_GENERATION`.
- **A process that exits with an error has finished nothing.** It withdraws its marks, in a handler that libc gives the exit code. So `leave(); sys.exit(143)` and `sys.exit(3)` with an open ring restart as before. A kill after a close leaves the mark.
- **`rejoin=True`** says that this is the same job again. The worker then returns to it, or runs it again.
- **A `Job` is exempt**, since its folder says which job it is. So is a lockstep ring at a process group's place: a lone restart does not get past `init_process_group`, exactly as under DDP.
- **A restart after the end** is refused at once, if the run's note says that its own start has finished that run, and no member is left.
- **A job needs a name** unless one launcher's process started all its workers, they meet on one machine's loopback, a process group joins them, or their own process serves the store. That ends the shared name `default`, and names made of an address that has two spellings.

The mark is written before `close()` returns. If the store is down then, or forgets it, that one refusal is missed. Safety does not rest on the marks of a run with faults: it rests on the refusal in any run without them.

| other options | why not |
|---|---|
| One mark for the job | A worker that leaves early would enter the first job with its second command, before that job has ended. And 1,000 workers contend for one key. |
| Number a process's jobs, as `name#2` | It keeps unnamed folds, but not across a shell's commands, and `ringsum status` would need the number. |
| Mark only at an exit with 0 | Each script that has closed its own coordinator would wait for it at its exit, and `os._exit` or a notebook would mark nothing. |
| Keep a finished name for ever | Each resume under torchrun or Slurm would need a new name, and that refusal would first come at a resume. |

**Cost.** One read in `join` and one write at the close, for each worker. Users lose unnamed folds outside a process group, and the same command twice by hand on one store without a larger generation.

## 2. A store that may hide a run

A ring that cannot reach the store steps on for its lease. So an empty or doubted store admits a first launch only once someone has run `ringsum init`, or once `RINGSUM_REPLACE_AFTER` has passed, by when any hidden ring has stopped.
The coordinator counts that time from its own start. etcd has none, so there it counts from when all workers have arrived. The wait is logged at once, and puts `join_timeout` off. Both leave one key for the whole store. A coordinator drops the key when it doubts its disk. Whoever restores etcd from a backup must delete it.

Nobody waits where nothing can be hidden, or harmed:

- The store listens only on loopback, or on a port that it has just drawn. Workers on the same machine [show themselves](two-rings.md#a-new-run-on-an-empty-or-doubted-store).
- It is a `Job`, whose folder admits one run, or the doctor's rehearsal.
- The launch has a later generation or requeue, which is its launcher's word that the last is given up.

| other options | why not |
|---|---|
| Refuse until `ringsum init` | An unattended relaunch would wait for a person, and today's guide would need an edit. |
| `ringsum coordinator --init` | It would be left in the service's file, and then say so at each start. |
| Wait only if the coordinator finds a trace of an earlier one | A new pod or machine has none, and nor has etcd. |

## 3. What follows a `Job`

`ringsum run --after all`, the default, succeeds only if each rank's script of one generation has exited with 0. If a `Job` has ended without a rank, all start again on the hosts that are left, as one of `--restarts`. `--after leader` needs only rank 0's script.

That rerun is safe on any number of hosts, because a finished `Job` stays finished. Its last checkpoint has its `WORLD_SIZE`. Under another, a restart or a requeue loads that checkpoint and returns. A new launch whose end or settings differ is refused, until it accepts `steps` or `finished`.
The first version left that launch finished too, with a warning. But a user who had raised `steps` then got the old model and code 0.

## 4. Agents

- A host that has rebooted may return to a named launch with another command, if no earlier launch had that name. Its shell has begun again, and the first stage is the one that runs.
- A host that was there when a named launch succeeded, and gives it again before any other has begun, is refused. A late host still gets that launch's code.
- Agents tell their workers that the launch of an earlier Slurm job is over, so a new job on other nodes does not wait out its lease.

## What stays impossible

A relaunch on other machines, with no later generation, cannot tell a killed run from one behind a firewall, and waits out its lease. A worker that dies before the first ring may yet be restarted, so the others wait `join_timeout`.
