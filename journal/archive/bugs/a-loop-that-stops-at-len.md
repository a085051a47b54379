# A loop that stopped at `len(loader)` dropped samples in silence

**Fixed under `epochs()`, and given up outside it.** It was a tester's lead.

**How it showed.** Three processes, of which one was killed, broke out of each epoch at `i + 1 == len(loader)`. Under `epochs(2)` they trained on 92 and 80 samples of 120, with `lost` at 0
and nothing logged (P77). Under `range(2)` they trained on 92 and 28.

**Cause.** Faults make an epoch longer than `len(loader)`. `epochs()` took that `break` for one that means to leave the rest out. In any other loop the next turn is only the old epoch's rest.

**Fix.** If the script goes on from an unfinished epoch that has had its usual steps, `epochs()` counts the rest in `lost`, and logs which line to change: 17 batches in that job.
They are not postponed, since such a script would never catch up with them.

**Test.** `test_a_loop_that_stops_at_the_loaders_len_counts_what_it_leaves`, in `tests/pytorch/test_epochs_cut_short.py`.

**Cost.** Two numbers in the loader's state.

**Given up** outside `epochs()`. There is only a warning, and `test_a_loop_that_stops_at_the_loaders_len_outside_epochs_loses_no_epoch` is expected to fail.
The attempt ended the epoch when the next loop began, and counted its rest in `lost`. Three scripts took `islice(loader, len(loader))` of 24 samples in each turn, with two steps that did not count:

| the outer loop | as it is | with the attempt |
|---|---|---|
| `for _ in range(2)` | each sample once, and not twice | 44 of 48, with a batch in `lost` |
| `while model.step < 26` | each sample twice | **some never, and some three times** |
| `while loader.epoch < 2` | each sample twice | **68 samples, in three epochs** |

So it was undone. The three make the same calls up to the second loop, but for a look at `model.step` or `loader.epoch`, which the first may log too. An error there would end the other two at their first fault.
To run on into the next epoch, as under Lightning, was not tried: it would move the epoch's end away from the script's, on which a resume relies.

**Attacked.** The finder's script now has its 32 untrained samples in `lost`, as 8 batches, and logged. The test's two cases with a fault fail on the code before.
