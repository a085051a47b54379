# Orders to a running job

## The problem

`job.request("save")` works only from inside the script. An operator had SIGTERM, which cannot say when the checkpoint is safe, or which step it has.

## Options

Only the last was built.

| option | verdict |
|---|---|
| A key in the store, which the first two members read | It outlives any worker, but adds 2 s, needs the store throughout, and stands after its command has gone. An old value that is put back would pause the job again. |
| A file in the checkpoints' folder | It needs the mount, and not the secret. |
| One call to one member | That member's death loses the order. |
| **The command keeps asking four members, and replaces any that fails** | Chosen. No worker needs to remember anything, so the order also survives a restart of the whole job. |

An order has a random number. A member puts it in its note unless a round has already carried that number. Every worker applies a round before it writes its next note, so
four members cause one save. The answer is the first confirmed checkpoint whose step is at least that of the round that carried the order. For a pause it is the last checkpoint.

Three of the members stay the same, since a paused job ends, and only a member that is being asked waits to answer. The fourth changes each second, because a skipped member's note does not count.
An order that nobody has asked after for 3 s is dropped, so Ctrl-C takes it back unless a round has carried it.

## Scripts with their own loop

Only the script knows what to save, and where in its loop. A flag that it polls would need a collective in each step, and a second call to report the save. It has both already, in a signal
and `collectives.max`. So its workers refuse the order, and name that way.

## Times

The whole command, on four cores of a busy machine, over loopback. Each figure is one run.

| job | `save` | `pause` |
|---|--:|--:|
| 3 workers, 4e3 parameters | 0.76 s, 0.76 s | 0.75 s |
| 3 workers, 25e6 parameters and AdamW | 2.8 s, 3.0 s | 2.8 s |
| 2 replicas of 2 processes, 4e3 | 0.85 s, 0.87 s | 0.83 s |
| 2 agents and a spare on etcd with a password, 4e3 | 0.83 s, 0.84 s | 0.79 s, 1.1 s |

A command that finds no job takes 0.69 s, so most of the small figures is Python's start.

## What is left

If all the members that are being asked die between a pause's confirmation and their answer, the command fails after 30 s, though the job has paused. Its error points to `ringsum checkpoints`.
