# The agent on each host

## The problem

`ringsum run` covered one machine. On a real Slurm, a job stayed at 3 of 4 workers beside two idle nodes, and the documented shell loop lost a preemption's checkpoint.
torchrun ends the job when its rendezvous' host dies. The agents need to agree on who trains, on ranks and on restarts, with a store that has only reads and compare-and-swap:
no watches, no leases and no listing.

## How agents agree

Only the last of these was built. The figures of the others are estimates for 1,000 hosts.

| option | for and against |
|---|---|
| Each agent writes itself into one key. | Simple. But every barrier is 1,000 writes that invalidate one another. |
| A heartbeat in a key for each agent. | 200 writes a second for ever, each an fsync. An etcd that nobody compacts is full in seven hours. Nobody can list the keys. |
| Agents talk to one another. | No load on the store, but one more port through every firewall, and a second failure detector. |
| An elected agent decides. | It needs a lease and a takeover, which is one more way to stall. |
| **One roster, reports in buckets of 32, and a rule that anyone may apply.** | No roles. A healthy job writes nothing. |

Each agent asks whether the roster's version has changed, which carries no value. The period grows with the fleet, so the store gets about 500 such reads a second at most.
In each period about three agents, drawn at random, read all buckets, apply `rules.decide`, and try to swap the result in.

Liveness is a *roll call*: the roster's number grows, and each agent writes it into its report. No clocks are compared. An agent counts only time in which the store answered it.
The roll is called on an arrival, on a change of phase, and while the ring lacks a seated worker. The ring's own failure detector thus tells when to ask.

A store that comes back empty or old is refilled by any agent that holds a later roster. The key holds a tag of the secret, so that on etcd a wrong secret overwrites nothing.

## What it costs

`python -m benchmarks.agents`, with 1,000 hosts and 100 spares on four cores of a busy machine. The clients share those cores with the store, and have no workers.
The first figure is from before arrivals called the roll, and the second from after. Each is one run.

| | coordinator | etcd |
|---|--:|--:|
| all start at once | 7.0, 11.8 s | 16.0, 29.1 s |
| healthy: reads a second | 599, 605 | 601, 598 |
| healthy: writes a second | 0, 0 | 0, 0 |
| healthy: the store's cores | 0.05, 0.07 | 0.29, 0.35 |
| a worker dies, until the next generation | 3.8, 4.0 s | 9.2, 4.3 s |
| 100 hosts die, until the next generation | 34.2, 33.7 s | 33.9, 34.1 s |

The 34 s were the wait for a roll call's answers: 10 s, and 1 s for each 50 agents. All had answered within 4 s here, and [that slack is gone](when-a-roll-call-ends.md).
A script that never forms a ring under the job's name has the roll called all the time, which is up to 100 writes a second at this size.

On one machine, with 16 workers on 4 cores, the next step came 1.3 s after a kill and 2.7 s after a frozen worker's patience, besides the script's own start.
If the script swallowed the error, that was 2.6 and 4.2 s.

## Decisions

- **A spare starts its script only when it gets a seat.** A script reads its rank at its start, and a lockstep job restarts all its workers anyway. A `Job` runs one host short meanwhile.
- **A replacement keeps the lost worker's name and rank**, since a script of `join` may split its data by rank. So it must not start while the old worker still steps. A silent agent keeps its seat until the ring lacks its workers.
- **A drain in lockstep signals all workers.** The job stops anyway, and a script's handler may need the signal on every rank. The restart happens whatever the exit codes were, since a script that saved may exit with 0.
- **75 as the job's code always means a pause.** A batch script requeues on it, so a failure that had it would loop.
- **Workers die with their agent by the kernel's hand.** Each holds a pipe whose closing sends SIGKILL to its group. The janitor alone fails when both are killed, as Slurm does.
  A second reader of that pipe would not do for scripts in other groups: before Linux 5.6 any reader's close sends the signal. Those are killed by their reports instead.

## What went wrong

| found by | what | now |
|---|---|---|
| a test | After SIGUSR1 the workers saved and quit, and the job started again on the spare. | A warning that a worker heeds ends the job with 75. |
| reading | A script's first `Job` put the launch into its last phase, so its second had no restarts. | Only a script that has ended has the result. |
| reading | A frozen worker or a slow link ends all workers with 75, so no host was ever blamed. | Agents read the culprit from the run's note. |
| reading | A slow answer from the ring passed for a dead ring. | The question has its own thread, and no deadline of the agent's. |
| reading | Draining a host that had finished stopped rank 0 in its export. | Such a host just leaves. |

`tests/launch/test_agents_at_random.py` ran 16 seeds for each store and each kind of job: 192 bursts of up to five overlapping faults. Each job was whole again within 22 s of the mending, and ended with 0.
It checks that a job recovers, with one worker for each seat. It does not check sums beyond their count of members.

## MASTER_ADDR in a job's default name

Agents give their workers `RINGSUM_JOB`, so they are not affected. Workers that are started by hand with two spellings of `MASTER_ADDR` still wait in two jobs. No fix was safe:

| name the job by | fails when |
|---|---|
| the port alone | Two experiments on two machines use 29500, and sum each other's gradients. |
| the name without its domain | Two Kubernetes jobs have `master-0.a` and `master-0.b`, with the same result. |
| the resolved address | Debian leads a machine's own name to 127.0.1.1, so the master must guess which of its cards the others mean. Jobs that work today would split. |
| aliases in the store | An address passes to another pod, and the alias is stale. |

A waiting worker could look for a live rendezvous whose rank 0 listens at its master's address, and move there. That needs a `join` that restarts under another name, and was not built.

## The rules in 0.3.0

- Without `--launch`, all hosts need the same command. One that has succeeded runs again only on more than half of `--hosts`.
- With `--launch`, each host may have its own command, unless different `srun`s start them. It may change only after a reboot.

A job of `join` fails if a signal ends rank 0's script after it has closed its rings, while the others still run.
A worker is killed if it has not heard of its `Job`'s pause after 30 s, or is a minute late for the next `Job`.

Agents wait 30 minutes for `--min-hosts`. An hour of running starts the count of restarts afresh. Drains and lost hosts count as restarts only after a `Job`:

A script's own error after its `Job` fails the launch. If a script that is needed was lost or cut off instead:

| when | what happens |
|---|---|
| a restart is left | The script runs again, on that rank alone, or on all the hosts that are left. So make an export safe to repeat. |
| fewer than `--min-hosts` are left, or a signal or a drain was the cause and no restart is left | The agents exit with 75, and the same command finishes the work. `job.sbatch` requeues, except after a drain with no restart left. |
| no restart is left | The launch fails, and says to run the command again. The `Job`'s last checkpoint is safe. |
