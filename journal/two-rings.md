# Two rings behind a firewall that refuses

## The problem

Five workers, at the defaults. A firewall refuses between three and two, and a spare joins the two. They take the refusals for deaths, and write a view. The
coordinator restarts empty, and the three, a majority, restore it without the others. Both sides commit the same steps with different sums.

## What no client can prevent

Take three histories. In A, a majority has really died, and the rest go on with new workers. In B, a minority has died and the store has lost its data, and the
majority goes on. In C, a firewall parts the two, and the store loses the minority's view. If the minority cannot tell C from A, nor the majority C from B, both go on
in C. So one of these must hold: the store keeps what it has confirmed, or A is told from C by more than a refusal, or B is given up.

## What was tried

| option | outcome |
|---|---|
| Give up B when the missing members refuse | Not built. A killed worker refuses too, so a kill beside a lost store would end the job. And a firewall that refuses one way and drops the other still gives two rings. |
| Bury a member only if it closed, or its restart is admitted | Safe, but a ring that waited in a collective could no longer drop the dead: seeds 391, 4294967549 and 8589934970 blocked. Those collectives have since gone. It also stops a job whose restarts take new names. |
| **... or a member of the next ring runs on its machine** | Chosen, and [later made to need a proof](#what-a-longer-sweep-found). A firewall between machines cannot explain that refusal. |
| **A disk for the coordinator** | Chosen as well. Alone it took the scenario from two results for a step to one. It also saves jobs that used to end when the coordinator restarted while most workers were away. |

The simulator used to keep refusals and a forgetful store apart, and now draws them together.

## The disk

Each write is a transaction of redb. A disk that is restored from a backup would look current, which is worse than an empty one. So each write also leaves its number
in shared memory, which outlives the process and is in no backup. Without that seal, as after a reboot, the table is served but doubted, as a restarted etcd's is, and a
majority of the ring must confirm it. A start also breaks the seals of [the coordinator's other disks](reviews/attacks-on-the-cores-fixes.md#two-rings-from-a-disk-that-was-away).

## What it costs

If more workers die than `min_workers` allows, and are replaced only under new names on other machines, the job now blocks and must resume from a checkpoint. It
always did so if they went silent, as preempted machines do.

### What a longer sweep found

Four of 25,000 schedules with firewalls, from seed 4294967296, still gave two rings. The tests run only the first 4,000.

In seed 4294981418 a member wrote a view, and was then cut off by refusals. It found the others' names in that view, took them for their own restarts, and entered it alone. An heir must now be a worker that is not itself
taken for dead. A restart that has applied since the view was written counts too.

In 4294973962, 4294983645 and 4294983844 the firewall parts two workers of one machine, and the store loses a write meanwhile. So a neighbour on that machine was no proof either.

| option | verdict |
|---|---|
| Widen the assumption | It stood for an hour. But a client can prevent this. |
| Drop the rule on machines | Safe, but restarts under new names could no longer save a ring. |
| **A worker on that machine finds the dead one's abstract Unix socket free** | Chosen. A member says so in the reports, and a newcomer in its application. |

The proof counts only if it was known when the read of the store began, as a close now does too. A later death may have followed an acknowledgement of a rival.
Burial matters only where fewer than `min_workers` members are left, so no ordinary recovery waits for a proof.

Containers that advertise their host's address have namespaces of their own, and each would find the other's socket free. So only an address that the worker can bind gives a proof.
That leaves a worker in the host's own namespace, beside a container that advertises the host's address. That was [closed later](#the-proof-of-death-had-three-gaps).

Two more seeds failed with no wrong result.

- In 4294981113 both members of a ring at `min_workers` were leaving. Each view change forgot the count of leavers, so each member again thought itself needed, and held its flush back. The count now outlives a view that keeps the members.
- In 8589952326 the only member that had the last step died while the other was fetching it. To give up is right there, and documented, but the checker knew no such cause. It now demands that no living member has that step.

## A second launch that is refused

A launch replaced a run after 5 s of refusals, if that run had not been to the store meanwhile. But a ring that is cut off from the store steps on for its lease of 450 s.

| option | verdict |
|---|---|
| Always wait out the lease | Each relaunch after a kill of all workers would take 600 s, for 5 s. |
| A lease of 4 s | Each outage of the store would stop the job. |
| Have the ring write the time, so that an old death needs no wait | It trusts clocks across machines, and healthy rings would fill etcd. |
| **Wait out the lease, unless one member is known to have ended** | Chosen. A ring that lacks a member commits nothing until the store has taken a new view. |

A member is known to have ended if it noted so, or if a newcomer has its address and finds its abstract Unix socket free. The address alone would not do, since a proxy or a firewall on that machine
refuses too. The newcomer tells the rendezvous's host. So only one restart pays: all workers were killed with no word, the launcher gives no later generation, and no machine is the same.
That waits 600 s, as it always did when the machines were silent, and its log names `RINGSUM_REPLACE_AFTER=0`.

## A replaced run's saves

A run that could not reach the store still added files, and overwrote its own.

| option | verdict |
|---|---|
| No save without the store | It closes the matter. But a job whose coordinator is preempted with it, or has died, would lose its last checkpoint. |
| No save without the lease | Built, but not enough: a later generation does not wait for the lease. |
| Have a later generation wait for it | 600 s for each requeue over silent machines. |
| **The next run leaves a mark in the folder where the last one saves** | Built too. A run can harm only a folder that both share, and there it can see the mark. |

The writer tells the store its folder when that changes. The next run's writer marks that folder as it starts, and each folder that it saves in, unless it knows the last writer to have ended. It removes the
marks at its first save after 600 s. A healthy run pays a read and a write of the store at its start and for each new folder, and one more member reads the store every 2 s.

Two cases get no mark at the start. A run that was cut off before its first save has named no folder, and is fenced by the next run's first save there. To the next run, a file that it saves until then is like
one saved just before the restart. A requeue with a new secret on etcd cannot verify the folder's name, and relies on the lease and on the checks of each file's age. Marking the working folder
would narrow the first, but would litter users' repositories.

## A straggler from before a requeue

A count of requeues, under the allocation's id, fences a run whose job a requeue has renamed. Slurm uses its ids again, so a worker that joined overwrote any count. An old run that joined late thereby
lifted its own fence. It now challenges a larger count, and is refused if a live run answers within 6 s. A reused id pays those 6 s once.

## Replacements, and a store that forgets

For a while we assumed that the store loses no confirmed write while a part of the job is out of reach and is being replaced. But a replacement usually knows what it is.

### The proof of death had three gaps

| gap | now |
|---|---|
| A worker in the host's namespace found a container's socket free, if the container advertised the host's address. | Each worker names its `machine`: its host name, its address, and behind NAT the ports that it was told. A proof needs the same on both. So NAT gives proofs too. |
| Loopback was taken for one machine, though two machines can share a store. | The same. |
| A member that refused was buried if a newcomer bore its name. But an agent gives a silent host's names to a spare, and cannot know that they are dead. | The rule is deleted. |

We could have kept names as proof unless a launcher said otherwise. That guesses for every launcher but ours. The cost of deleting it: a majority that is killed at once, and restarted on other machines,
blocks its ring, and the job resumes from a checkpoint. It always did if the old machines were silent. A namespace's inode with the boot id would name a machine exactly, but a reboot would then prove nothing.

Another release's view names no machines. For that alone the address still counts, or an upgrade after a kill would wait 600 s.

Three scripts hold this in the simulator: a namesake elsewhere, a firewall inside one machine, and a newcomer that does prove a majority dead. `scripts/plant-bugs "proof of death"` plants four bugs for them.

### A new run on an empty or doubted store

The rule: a store that may have lost a run lets no known replacement begin sooner than a store that holds it would.

| what a newcomer knows | its rendezvous |
|---|---|
| Its launcher has restarted it, by `RINGSUM_RESTART_COUNT` or torchrun's count. | Waits 7 s. Its predecessor has ended, so that ring commits nothing without the store. In lockstep that ring is over, and nobody waits. |
| It has the seat of a host that went silent. The agent says so, for the rest of the generation. | Waits out the lease. |
| A worker of this job and store still runs on its machine, as an abstract socket shows. | Waits out the lease, or until that worker ends. |
| It is of a later generation or requeue. | Begins at once, as it always did. But the store no longer names the last writer, so no mark was left, and the old run saved on. The new run now leaves a mark for all earlier starts, with its first save in a folder. |
| It is a `Job`. | Was already safe: the folder's lease refuses it, or the log fences the old run. Neither uses the store. |

To wait out the lease at every restart on an empty store would cost 600 s whenever a first attempt dies before `join`.

### What is left

**A first launch, on machines that have no worker of the job, on a store that has lost the job.** Take history A, in which the job has never run, and B, in which it runs elsewhere, out of the store's reach, and the store has been wiped.
A newcomer's inputs are its environment, its machine, the store's answers and the packets that it gets. They are the same in both: the old ring learns addresses only from the store and from callers. So it acts alike in both, and in A
it must begin. A wait of any length does not help, since the old ring may be frozen for longer. It is a second job under the first one's name. No worker is in both, no sum mixes them, and the old ring ends when it reads the store.

**An etcd member with an old disk** is [etcd's own loss of a write](bugs/an-etcd-member-with-an-old-disk.md), with no sign. It needs two groups of `min_workers`, so more workers than the job began with, or a `min_workers` below the default.

## Checked by another

### Relaunches

Both workers and their launcher were killed, and started again at another address, with the same store. One run each.

| relaunch | what happens |
|---|---|
| torchrun in a new Slurm job, with the default name | It starts at once, since the name is new. |
| the agent in new pods | It starts after 10 s, in the next generation. |
| the agent or torchrun in a new Slurm job, with one `RINGSUM_JOB` | It waits 600 s, since generations of two Slurm jobs are not compared. |
| torchrun in new pods, with one `RINGSUM_JOB` | It waits 600 s. With `RINGSUM_REPLACE_AFTER=0` it starts at once. |

Those that wait said why only after 10 s. The rendezvous's host now says so within a second, and names the setting.

### Tests that failed once

**A write-off at a job's last step** came back in 1 of 400 short jobs on crowded cores. By reading: a member whose link broke just before the last commit reached it said that it wanted a ring, and
nothing took that back. So those that were left evicted the first to close. The wish now names its round, and lapses when that has committed.

**Newcomers that began their own run beside a silent one.** In 295 trials that happened 62 times, all when the shell that had started the trials ended, and each time the stopped process had died of SIGHUP. A stopped `sleep`
dies the same way on that machine. So the newcomers were right. The first failure was also in a run in the background, but its log has no exit code. The test now shows it.

**A step of one member, with `min_workers` of 3.** Two workers missed their first step, took a copy, and handed in nothing for the next, as `abstain()` does. Two more were late. Abstainers count, and the checker did not know of these.

### Still open

Of 48,000 fresh seeds, 12,000 in each range, two failed in lockstep: 12885002665 and 12885007856. A firewall refused between two members for a little less than the patience, and the job
ended, naming the partition. The traces showed why: a finding stands for 0.5 s before it ends the job, but a suspicion was tried again only with the gossip's repeat, once a second. So the
verdict could rest on a refusal from before the cut healed. A suspect that has reported is now tried every 0.1 s. A longer wait for the finding would have done too, but it would delay every true verdict, and leave the healed ring idle for that second.

Of 46,000 more seeds, one failed (12886011228). A member closed, and died before it had sent a collective's answer. The survivor took the answer to be on its way, and ended only because the simulator also finds a dead peer silent, so it blamed a partition. By reading, a real one would have waited for ever. It now names the closed member after the patience. Our first guess, that the sender of the collective gave up, was wrong.
All three seeds are regressions, and the ordeal `ShortPartition` now parts two neighbours for just under the patience.

## The rules in 0.3.0

Generations are compared only between two starts of one Slurm job, or two outside Slurm. `SLURM_RESTART_COUNT` is compared first. Each machine's torchrun keeps its own `TORCHELASTIC_RESTART_COUNT`. So a larger one replaces a run only in lockstep, and a smaller one is never refused.

No run begins on an empty or doubted store until the last run has had time to come back to it. A launcher's restart waits 7 s. A spare for a silent host waits
`RINGSUM_REPLACE_AFTER`, and so does a newcomer on a machine where a worker of the job still runs. A launcher of your own marks such a spare with `RINGSUM_STANDS_IN=1`.
