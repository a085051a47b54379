# After one restart, a shuffled stream that a framework splits overlaps in every later epoch

**Open.** A tester of the clients found it, with real processes.

**How it showed.** An `IterableDataset` called `random.shuffle`, which `set_seed()` makes alike on all, and Accelerate or Trainer split it. With no fault each epoch had all 120 samples.
After one of three workers was killed and restarted, every later epoch missed some 26 and had as many twice. `lost` stayed at the 7 batches of the restart's own epoch, nothing more was logged, and all exited 0.
[The restart's own epoch](stream-begins-again.md) is a known issue, which says that `lost` bounds the repeats.

**Cause.** Each worker takes its part of an order that it draws itself, so the generators must stay in step, and a restart's is behind for good. Samplers are checked for that, and are seeded for each epoch or refused.
Streams are not, and a lane is taken to be exact again at the next epoch's start.

**Fix.** None was tried. Seed the global generators by the epoch while such a stream is opened, or go on counting a lane in `lost` once it has shown another order.

**Test.** `test_lost_bounds_what_a_split_stream_misses_epochs_after_a_restart[kill]`, in `tests/pytorch/test_loop_idioms.py`, is expected to fail.
