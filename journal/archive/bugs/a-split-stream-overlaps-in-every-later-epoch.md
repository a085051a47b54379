# After one restart, a shuffled stream that a framework splits overlaps in every later epoch

**Given up** for the data, which is still wrong. `lost` now counts it, with a warning. A tester of the clients found it, with real processes.

**How it showed.** An `IterableDataset` called `random.shuffle`, which `set_seed()` makes alike on all, and Accelerate or Trainer split it. With no fault each epoch had all 120 samples.
After one of three workers was killed and restarted, every later epoch missed some 26 and had as many twice. `lost` stayed at the 7 batches of the restart's own epoch, nothing more was logged, and all exited 0.
[The restart's own epoch](stream-begins-again.md) is a known issue, which says that `lost` bounds the repeats.

**Cause.** Each worker takes its part of an order that it draws itself, so the generators must stay in step, and a restart's is behind for good. Samplers are checked for that, and are seeded for each epoch or refused.
Streams are not, and a lane is taken to be exact again at the next epoch's start.

**Tried.** The global generator was seeded by the epoch while `Reader` opened the stream and read ahead, and then put back. That was a prototype in one process, with two ranks of Accelerate's shard whose generators differed.
A stream that shuffles as it is opened then had all 120 samples, where it had 86. One with a shuffle buffer, which draws as it goes, had 98, where it had 95.
And one whose ranks are seeded differently on purpose drew the same on both. By reasoning, to seed every read would mend the buffer, but give all ranks the same augmentation, and change the data of every healthy run. Nothing tells these streams apart.

**Fix, of the count.** If a framework splits the stream, a restarted worker's lane must show its old order in that epoch. If it shows another, or gives no batch before the epoch ends, all its later batches are counted in `lost`, and every worker warns. No batch changes.
A first form opened the stream twice at the next epoch's start, in place of assuming the worst. It passed its tests, and was dropped: by reasoning, the extra opening would put out of step a script that seeds at each epoch's top.

**Cost.** `lost` also grows, for good and across resumes, where the data is right: for a stream that only augments at random, a script that seeds at each epoch's top, and any restart that gives no batch before its epoch ends.

**Still not counted**, by reasoning. A stream that picks its own part of a shared order, which looks like one that shuffles its own shards. A worker whose generator falls behind without a restart, as by missing a whole epoch.
A restart that comes when its own lane has ended and others' have not, since it may then never announce itself.

**Test.** In `tests/pytorch/test_loop_idioms.py`, `test_lost_bounds_what_a_split_stream_misses_epochs_after_a_restart[kill]` and
`test_a_split_stream_is_lost_in_later_epochs_unless_its_restart_showed_the_old_order`. `test_a_split_stream_has_all_its_samples_epochs_after_a_restart` is expected to fail.

**Attacked** by a tester of the last mends, with three workers and the store as separate processes. Under Accelerate, streams were shuffled by the epoch or globally, or augmented, with a kill or a pause, accumulation, and resumes on three workers and on two. Trainer was not run.
All workers had equal states, and `lost` bounded what the last epoch missed. A checkpoint of d4c1f8f loaded, but d4c1f8f raises `TypeError` for a new one's `is_split`.
The cost showed: with all 48 samples read, `lost` grew by 8 batches of 24 an epoch, for an augmented stream, and for one shuffled by the epoch whose worker was killed near an epoch's end. At d4c1f8f neither grew.
`test_a_stream_with_a_fixed_order_loses_nothing_epochs_after_a_restart` is expected to fail. The fix stays, since no batch changes.
