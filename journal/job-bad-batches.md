# Telling a bad batch from a bad machine

A job of weeks meets truncated files, faulty accelerators and storage that is down for a minute. Each first shows as an exception in one batch. Only the first may cost data.

## A batch that raises

| rule | what happened |
|---|---|
| Drop a batch that fails on two workers. Workers that fail in the same round swap hands. | This was the first version. By reading it: two faulty machines confirm each other's failures, and in an outage every worker drops a batch every second round. At 256 workers that spends the budget at once, with the exit code that forbids a restart. |
| Believe a second failure only from a worker whose last batch succeeded. | Not built. A lone worker could never drop a batch, and an outage's first round would still condemn one. |
| **The second worker first repeats its last good batch**, from the reading on. | Kept. The tests of an outage on all workers, and of two faulty machines among five, lose no batch. |

The control comes before the doubted batch. After it, an outage that ends between the two would condemn a sound batch.

Two mistakes were caught by the tests. The control's changes to BatchNorm's buffers were added to the step's. And a bad batch that was being read ahead killed the loader
process under the control, for ever, so every read is now tried twice.

If the control raises in the loss on all workers, the script or the model is at fault, and 16 such rounds end the job. If it cannot be read, they wait.

## A worker that has no good batch yet

Up to 0.3.0 such a worker skipped the control. So a faulty host, or a passing fault just after a launch, condemned sound batches.

| rule | what happened |
|---|---|
| Believe only a seat that has succeeded. Set the card aside until there is one, and use the old rule when nothing else is left. | Not built. With two shards on two workers nothing else is left after one round, so the passing fault still drops both batches. |
| **Take the control from anywhere in the data, and another in each round until one succeeds.** | Kept. No batch that raises is dropped without a control, and a lone worker still drops a bad first batch. The control may be the doubted batch itself, so data of one batch outlives a passing fault. |

A control must be of the doubted batch's source and epoch. The first version kept any good batch, so a script that failed on all of its second epoch had that epoch dropped, batch by batch, and exited with 0.

The cost is one more read, of at most 16 batches of a shard, on a worker whose last good batch is no such control.

A death cannot be reported, so the job itself keeps which seats are *proven*: their last try at this turn or evaluation has succeeded. After two deaths a batch goes to a proven seat. If there is none, the seat spends a round on a control first, and a death in that round blames nothing.
Routing after the first death was rejected by reading: it swaps two hands, so each preemption would make a second worker read past its shards.

A hand that has failed also goes to a proven seat. Otherwise it walks through a faulty host one worker a round, and 16 of those end the job. Any failure ends a seat's proof, or two proven seats that both lack a file would pass it back and forth.

The seeded test, `test_job_drawn_data.py`, found three faults in the first version:

- Deaths before a batch's first turn were still held against it in its later turns. A batch that counts is now acquitted.
- The routing of a feared batch undid the passing of a failed one, in every round. A seat that was just passed a hand now keeps it.
- While gradients were examined there was no deadline, so `step_seconds` grew its quota by half in each round. That was so in 0.3.0 too.

Two chance losses can still complete a count. Where churn took a worker in 8% of rounds, one of about 470 drawn jobs dropped a sound batch so, and another lost the rest of a deadly batch's shard. The test therefore draws no loss while a batch has three.

## A batch that kills its worker

A crash in a decoder, or a device-side assertion, leaves nobody to report. The first version passed such a batch from worker to worker without end.

| option | why not |
|---|---|
| The worker writes its batch to a local file, and its restart reports that. | It needs a restart on the same machine, and takes any kill for the batch's doing. |
| Try a doubted batch in a forked child. | CUDA cannot fork. |
| **Count the workers that were lost while the batch was their next.** | Kept. |

A count can be wrong, so three things make that unlikely. It takes four losses. The same worker twice in a row counts once, so a machine that keeps crashing condemns nothing.
And the deal after a loss is shuffled. Without that, a dead worker's first batch always goes to the lowest seat, where workers that are killed in order would each meet it.
A wrong verdict is still named in the log.

A restart under the same name may never be missing from a round, as when the quorum needs it. So a new process says that it is new before it does any work.

## A batch that cannot be read

The control above cannot tell an outage from a corrupt file, since a cache may hold the good batch.

| rule | what happened |
|---|---|
| Read the good batch again. | A dataset's cache hid the outage, and good batches were dropped. |
| Also read items at random, or the epoch's last shards. | Released, and removed. A stream that cached all but its last three shards still lost them. Each probe also had the side effects of a read. |
| **Drop only for an exception that the script names, and otherwise try for ten minutes and fail.** | Kept. The control is now only for a loss or a score, and repeats the batch that the worker still has in memory. |

The cost is that a corrupt file ends a job which has no `drop_on=`. That job names the file, and resumes with `leave_out=`.

A batch that kills the only worker cannot be dropped, since the count dies with the worker. The local file that was rejected above serves here, because it only names the batch and decides nothing.

## Counts at a thousand workers

| count | what was wrong | now |
|---|---|---|
| 16 failures in a row | An evaluation's good batches are soon done, so its bad ones come in a row. With every fourth bad, 3 workers finished, and 4 or 64 failed. | The count is of rounds in which something failed, and nothing counted or was dropped. |
| 4 victims | Workers that left in turn after SIGTERM counted as victims of the batches that they held. By reading, a third of 1,000 leaving over four rounds could condemn one. | A signalled worker is no victim. |
| 4,096 suspects | An outage on 8,000 seats would push each out before its second try. | 65,536. |
| 2,000 characters of traceback | 16 MB of notes in each round of that outage. | 512 KiB a round, shared among the seats. |
| 64 rounds before a shard goes to another worker | A worker that read past a long shard lost it, and the next began again. | Those rounds do not count. |
| `max_dropped`, 6 failures alone, 40 refused sums | Nothing, by reading. Each is by epoch, by worker or by round. | The same. |

## Reading past half a shard

A worker that took over half a shard read past it inside one round. It was late, was evicted, and its shard went to the next, which did the same. So one kill could put every worker into the same long read.
The worker now reads for as long as its usual step, says so in its note, and sits that round out. Its generator stays open. After ten minutes it waits for the read, so that a hung one is still found.
