# A loop that stopped at `len(loader)` dropped samples in silence

**Fixed under `epochs()`, and open outside it.** It was a tester's lead.

**How it showed.** Three processes, of which one was killed, broke out of each epoch at `i + 1 == len(loader)`. Under `epochs(2)` they trained on 92 and 80 samples of 120, with `lost` at 0
and nothing logged (P77). Under `range(2)` they trained on 92 and 28.

**Cause.** Faults make an epoch longer than `len(loader)`. `epochs()` took that `break` for one that means to leave the rest out. In any other loop the next turn is only the old epoch's rest.

**Fix.** If the script goes on from an unfinished epoch that has had its usual steps, `epochs()` counts the rest in `lost`, and logs which line to change: 17 batches in that job.
They are not postponed, since such a script would never catch up with them.

**Test.** `test_a_loop_that_stops_at_the_loaders_len_counts_what_it_leaves`, in `tests/pytorch/test_epochs_cut_short.py`.

**Cost.** Two numbers in the loader's state.

**Open.** Outside `epochs()` there is only a warning, and `test_a_loop_that_stops_at_the_loaders_len_outside_epochs_loses_no_epoch` is expected to fail. Three fixes were weighed, and none was built.
To end the epoch when the next loop begins would lose samples in `while model.step < n` and add an epoch in `while loader.epoch < n`, which are right today and look the same. An error
would end those at their first fault. To run on into the next epoch, as under Lightning, would move the epoch's end away from the script's, on which a resume relies.

**Attacked.** The finder's script now has its 32 untrained samples in `lost`, as 8 batches, and logged. The test's two cases with a fault fail on the code before.
