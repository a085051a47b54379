# Dealing out the data

With a `DistributedSampler`, one restart had 76 of 3,600 samples trained twice and 472 never (measured from outside, and not
repeated). The difficulty is prefetching: a loader asks for batches several steps before anyone knows who will be there.

## Who trains on what

Only the last was built.

| option | against |
|---|---|
| a function of the step's members | Any change voids every worker's prefetched batches. With 2% of workers skipped in every step, nothing could ever be prefetched. |
| a queue for each worker, with stealing | A worker that returns holds prefetched batches that are now another's. |
| larger batches for those that are left | Memory, and it cannot make up for the last step. |
| **passes: fixed places for a whole pass, and what was lost makes the next** | An epoch gets a few small steps at its end. |

A restarted or skipped worker keeps its place, so it costs the others no prefetched batch. Only a newcomer does.

**It wraps the loader, and is not a sampler.** A sampler has said its last index while the final steps are still to come, so
what they lose could not be redone. Nor can it take back a prefetched batch, or see which one the script is at.

**`step.members` is not enough.** A member that has just been given a copy of the model is listed, and contributes nothing. So
each place has a bit in the step: 344 bytes for 2,064 workers.

**Frameworks that fix the number of steps keep it.** Trainer's usual schedule gives extra steps a rate of zero, and `OneCycleLR`
raises. Their epochs are then a count of steps over an endless stream.

A run with skipping, 16 kills and 32 pauses among five workers made 1,703 steps, 133 of them without a late worker. Each of 3,603
samples counted once in each of eight epochs, and every worker had the same answer to every collective.

## Uneven lengths

The first idea was to give every batch of the epoch the same number of frames, which makes any step even. But the longest
recording is 31 times the mean, and so four whole batches of eight. So a step takes samples of like length, the longest
first to whichever worker has least, and a step with a very long one takes more samples until the others have as much.
[The guide](../docs/data.md#uneven-lengths) has the figures.

At 64 workers and batches of eight, the slowest worker's *padded* frames fall from 23 times the mean of real frames to 5.5, and at
8 workers from 10 to 1.5. What is left is the one step that mixes the longest recordings with short ones. Balancing padded frames
there would leave most workers nearly idle, and was not tried.

## The speech example under faults

Three disturbed runs had once ended 0.3 to 0.5% above their undisturbed ones, and we blamed the 3% of batches that were lost. The
example now uses the loader. To test the blame, the last row ran with one line changed, so that nothing is dealt out again.

| validation loss, at `2f58372` | seed 0 | 1 | 2 | 3 | 4 | mean |
|---|---|---|---|---|---|---|
| undisturbed | 1.6460 | 1.6252 | 1.6360 | 1.6362 | 1.6277 | 1.6342 |
| disturbed | 1.6362 | 1.6256 | 1.6312 | 1.6402 | 1.6260 | 1.6318 |
| disturbed, and lost batches stay lost | 1.6438 | 1.6331 | 1.6293 | 1.6382 | 1.6252 | 1.6339 |

The gap is gone, but **it is gone without dealing again too**, so this does not show that lost batches caused it. Differences
within a seed have a standard deviation of 0.3%, which is the size of the old gap, and a still earlier set of runs had shown none.
Chance is the likeliest cause. Dealing again is 0.13% better than not, which five pairs cannot tell from zero. These runs also
spread more than the old ones did (1.625 to 1.646, against 1.633 to 1.636), and we do not know why: the clips drawn and the
codec's defaults have both changed since.
