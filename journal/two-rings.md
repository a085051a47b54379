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
| **... or a member of the next ring runs on its machine** | Chosen. A firewall between machines cannot explain that refusal. |
| **A disk for the coordinator** | Chosen as well. Alone it took the scenario from two results for a step to one. It also saves jobs that used to end when the coordinator restarted while most workers were away. |

The simulator used to keep refusals and a forgetful store apart, and now draws them together.

## The disk

Each write is a transaction of redb. A disk that is restored from a backup would look current, which is worse than an empty one. So each write also leaves its number
in shared memory, which outlives the process and is in no backup. Without that seal, as after a reboot, the table is served but doubted, as a restarted etcd's is, and a
majority of the ring must confirm it. A start also breaks the seals of [the coordinator's other disks](attacks-on-the-cores-fixes.md#two-rings-from-a-disk-that-was-away).

## What it costs

If more workers die than `min_workers` allows, and are replaced only under new names on other machines, the job now blocks and must resume from a checkpoint. It
always did so if they went silent, as preempted machines do.

## What is left, as an assumption

The store must not lose a confirmed write at the very time that a part of the job is out of reach and is replaced: by a launcher that starts a live worker's name
elsewhere, or by a whole new launch. That takes a lost or restored disk, or an etcd member that is given an old one.
