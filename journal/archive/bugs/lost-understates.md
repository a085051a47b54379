# `lost` said fewer batches than an epoch had missed

**Fixed** wherever a lane's length can be known, and **given up** where it cannot. The check of the promises found it.

**How it showed.** In `tests/promises run training --seed 575436454`, an epoch missed 60 samples and `lost` said 24 batches of two. That record is gone.
One of three repeats failed alike, twice: 22 samples against 10 batches, and 118 against 58. Its stream gives w0 and w1 30 batches, and the others 29.
Both were away at those epochs' ends.

**Cause.** What an absent worker owed was taken from the longest lane that had ended in that epoch, here 29. Reading found five more ways to fall short:

- A restarted stream that was ended with the others had its rest counted as nothing, however long.
- An epoch that was cut short forgot what absent workers owed, so `lost` fell.
- A sampler that gives other batches each time repeated some after a restart or resume, uncounted.
- So did any sampler whose checkpoint's batches could not be named again.
- A stream that came back in another order at its last batch said "last" in place of "another order".

**Fix.** A lane is taken to be as long as it has ever been, or else as the loaders' longest `len()`, and never shorter than another of this epoch. One with neither
is given a batch more than the others, which is the most that an even split of samples can give it. Every batch that may be a repeat is counted.

**Test.** `tests/pytorch/test_lost_batches.py`. Each case failed without the fix.

**Cost.** `lost` errs upwards: by a batch for an absent worker whose lane was never measured, and by the rest of the epoch for a sampler that may repeat.
The state has a number more for each worker, and old states load. A stream that comes back in another order at its last batch may add a step without a gradient.

**Given up.** A lane with no `len()` can be longer than it ever was, or than the others by more than a batch before it was first read to its end. Only its own worker
can read it, and that one is gone. Two such lanes of 11 and 60 batches show the survivors the very same, so no number is a bound. To count them beforehand
would read the whole stream in every epoch, and never end for an endless one. To wait or raise would stop a job for the loss of one worker. Test:
`test_lost_has_the_rest_of_a_much_longer_lane_that_was_never_read_to_its_end`.

**Attack.** `lost` was never too small in [four resumes with other batches](a-resize-with-another-batch-size.md), and stayed 0 through four restarts with seeded samplers.
After such a resume it errs far upwards: 78 batches, for 2 samples missed and 2 repeated.
