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
| **passes: fixed places for a whole pass, and what was lost makes the next** | An epoch gets a few more steps at its end. |

A restarted or skipped worker keeps its place, so it costs the others no prefetched batch. Only a newcomer does.

**It wraps the loader, and is not a sampler.** A sampler has said its last index while the final steps are still to come, so
what they lose could not be redone. Nor can it take back a prefetched batch, or see which one the script is at.

**`step.members` says whose batches counted.** It once listed a member that had just been given a copy of the model, so each place had a
bit in the step (`claims.py`). Now such a worker abstains. The price is that a step on other data would tick off the loader's batches, so that is refused.

**Frameworks that fix the number of steps keep it.** Trainer's usual schedule gives extra steps a rate of zero, and `OneCycleLR`
raises. Their epochs are then a count of steps over an endless stream.

A run with skipping, 16 kills and 32 pauses among five workers made 1,703 steps, 133 of them without a late worker. Each of 3,603
samples counted once in each of eight epochs, and every worker had the same answer to every collective.

## Replay without data

Where loading set the pace, an evicted worker loaded a batch for each step that it replayed, and so never gained on the ring.

| option | against |
|---|---|
| the loader replays by itself, and yields nothing | It cannot: clipping, the schedule and `optimizer.step()` are the script's. |
| yield `None` | Every script and framework would have to change. |
| **yield a copy of the first batch that was loaded** | A forward pass for each replayed step, unless the script uses `model.replay()`. |

That makes a worker level, but not on time. Its loader's processes deliver a batch many steps after it is asked for, and no faster than the job
uses them. So when a step goes by during a wait for data, the next request is for a step beyond that delay. Starting the processes afresh after each replay was
rejected on paper: it would pay the same delay each time. Leaving batches out after every skip would cost a worker with eight processes 26 batches for each.

## Tiny steps

An epoch's last step of 3 samples at 64 workers left unclipped AdamW 64% above float32 (measured from outside, not repeated). Sharing the last two steps
cures that, and lost batches can join them. But whatever is last can itself lose a batch, and with 2% of 256 workers late it nearly always does.

| what the last step loses | against |
|---|---|
| makes a step of its own | A step of 5 batches in 256, in every epoch. |
| is filled up with samples that have counted | Repeats nearly a whole step to save a few batches. |
| is left out | Lost data. |
| **opens the next epoch** | An exception to "once in an epoch", and the last epoch's are left out. |

The limit of an eighth is a judgement, and not measured: such a step has 2.8 times the usual noise.

## Unreadable samples

An idle worker used to be given another's batch, so at an epoch's end all read the one bad file, and died together. It is now given its own old batch,
or one that has counted. A dead worker cannot say why it died, and an out-of-memory kill raises nothing, so the dealer decides from the members alone.

Counting every loss as a try would, with 2% of workers late and three tries, drop 160 good samples in 20 million each epoch. So a try is only the first share
that a worker missed before it left the ring. The dealer's random test, in which about 5% of the workers go in each step, still dropped good samples in 3 of 60
runs. We accept that: they are named, and the chance falls with the cube of that rate.

We had overlooked the ring that needs the dead worker for its quorum. No step is made without it, so it only seems late, and a generated script had over 100
deaths. A step does not say who has restarted, so there is a second, wider limit, on any loss in a later pass.

### A fourth try

A bad sample's neighbours share its first two tries, so with three a single chance death dropped one. The differential test met that at seed 662.
These are from the dealer alone: 2,000 runs with the random test's faults, and 500 jobs of 3 to 32 workers with one bad file.

| tries | no bad file: runs that drop a sample | one bad file: deaths, mean | the same, and 5% go in each step: jobs that lose a good one |
|---|--:|--:|--:|
| three, the last alone, as before | 68 | 4.1 | 99 |
| three, the last two alone | 29 | 5.9 | 29 |
| **four, the last two alone** | **7** | **6.4** | **7** |
| five, the last three alone | 3 | 8.3 | 0 |

It cannot be zero, since a killed reader cannot say why it died. The second row took four deaths where a test allows three. Counting the shared tries after all, once
one suspect was left, gave back all of its gain without a bad file: 69 runs. Only the first and the third were committed.

## Uneven lengths

The first idea was to give every batch of the epoch the same number of frames, which makes any step even. But the longest
recording is 31 times the mean, and so four whole batches of eight. So a step takes samples of like length, the longest
first to whichever worker has least, and a step with a very long one takes more samples until the others have as much.
[The guide](figures-of-earlier-builds.md) has the figures.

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

## Habits of scripts

Found by trying ordinary scripts, with no fault.

| habit | what happened | now | rejected |
|---|---|---|---|
| `break` from the batches | `epochs(4)` gave 16 epochs | The epoch ends when the script asks for the next. | Ending it at the `break`: a preemption breaks and then saves, and must resume inside the epoch. |
| `next(iter(loader))`, then a resume | the step stayed 0 | An iteration that made no step is taken back. | Entering the loop only at the first backward pass: a dry run could not be told from training. |
| a resume without the loader | four more epochs for one | refused | Going on from `model.step`: a fine-tuning that keeps its optimizer would train for no epoch. |
| the last epoch postpones samples | They were never trained on. | They make a small last step. Its noise was not measured. | A warning, which we had first. Filling the step up with repeats, which would count samples twice. |
| every worker gives its own shard | Most of each was never read. | Refused, if their lists or arrays with a row for each sample differ. | Comparing loaded samples: they may be random, and may kill the reader. Comparing every attribute: datasets hold ranks and seeds. |
| a collective before an epoch's first batch | A restart was given epoch 0's answer. | It raises, and the first step warns of that. | Logging each epoch's answers: only the first workers write that log, and it only grows. |
| a copy from a later epoch | The worker trained and saved under its old `epoch`. | It ends the old epoch alone, or raises. | Always raising: a script with nothing at an epoch's end would lose a worker. Idling until the epoch ends, which may take days. |

## A script's own sampler or stream

Speech recipes batch by duration, with samplers that are lazy and split by rank already, or stream shards. All were refused. The dealer cannot serve them: it
plans an epoch from its number of samples, and to count a lazy manifest of 1e8 cuts is a pass over it. Only the last option was built.

| option | against |
|---|---|
| list the epoch's batches, and deal their numbers as samples | It needs a length, and every worker needs every rank's list. Streams would need a second mechanism. |
| every worker runs one unsplit sampler | lhotse cuts an epoch's end by the number of ranks, so the batches would not be DDP's. A stream would be read 256 times. |
| keep in step, and let a late batch go | With 2% of workers late, 2% of the data is lost, though it is in memory. |
| **each rank's batches are a lane, and a batch is offered until it counts** | Workers lag, so an epoch's end is ragged. A copy of each batch. |

A lane's place follows from `step.members`. Its end does not, so two bits for each worker ride in the step: "my last batch" and "I am a new process". They cost every
job 384 bytes a step. The second is what lets an unreadable batch be counted in a ring that waits for its reader, and a reseeded stream end with the others.

What lags is shared out by stride, which needs no length. Each round of that costs a lazy sampler a pass over its manifest, while the ring waits. These are from `Lanes` alone:
256 workers with 2,000 batches each, 2% late, two restarts of 40 steps and one worker gone for good, as means of five seeds.

| what lags is shared out | steps | rounds of seeking | steps with under an eighth of the workers |
|---|--:|--:|--:|
| never, but an absent worker's lane goes to one other | 3,160 | 1 | 1,111 |
| whenever a worker is free | 2,047 | 21 | 0.2 |
| **once half are free** | **2,050** | **1.8** | **0** |
| the same, if more than four steps are left | 2,052 | 1 | 0.6 |

The last is about as good, and has one more constant. No batch is lost in any. As streams, the same runs lose 1,349 of 512,000 batches, most of them the absent
worker's, and `lost` reports just that number. The state is 15 kB.

We first modelled seekers as being skipped, which gave 59 empty steps and 41 lost batches, and built a rule against that. The model was wrong: idle workers
count towards the number that may be skipped, so at an epoch's end the ring waits. The rule was never committed.

**A sampler's `rank` is not trusted.** One that cuts its list in `__init__` keeps the attribute and ignores it, and its helpers would repeat their own batches. So each worker lists
the next rank's first batches, and they compare digests. That is done in a forked child, since listing moves generators, and SpeechBrain's sampler reshuffles itself afterwards.

Not done:

- **The dealer stays.** Lanes know batches and not samples, so they cannot balance `lengths=`, resume with another batch size, or drop one sample of a batch. The two
  share the loop, and the data layer grew from 1,100 lines to 1,920.
- **No seeking by `state_dict`**, which lhotse's indexed manifests and some streams have. That state is each rank's own and as large as its shuffle buffer, so it would have to be
  stored somewhere in every step.

## A schedule past its end

Accelerate's integration stopped a prepared scheduler after the planned steps, and the loader only warned of others. Stopping every scheduler there would change one that was
made for more steps, or a long warm-up, and replacing its `step` would get into its `state_dict`. So the step is taken back, and only if a rate that was falling rises or turns negative.
