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

If the control raises in the loss on all workers, the script or the model is at fault, and 16 such failures end the job. If it cannot be read, they wait.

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
