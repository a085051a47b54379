# The frameworks' place in an epoch

**Problem.** Trainer, Accelerate and Lightning each left out a count of batches on a resume, and nothing checked that the order was the one that had been counted.
Comparisons with unbroken runs found about ten ways to repeat or miss samples in silence, with samplers as common as grouping by length.

## Options

Only the last was built. The others were judged by reading.

| | why not, or why |
|---|---|
| Seed each pass ourselves, as 0.1.0 did | The order is then not DDP's, even with no fault. |
| Save the rest of the order | It covers any sampler of indices, but no stream, and not lhotse's. Drawing ahead changes a sampler that reads live state. It takes 4 bytes a sample. |
| Save the generators at the epoch's top | 0.2.0 did, for one generator. A new iterator draws a seed for its processes from it first, and a persistent one does not. |
| Save them at the sampler's own `iter()` and first draw, and check by digests | Chosen. It changes nothing in an unbroken run. |

A `Pass` sits between a DataLoader and its sampler, or after a stream. Each worker's `Mark` has its count, those states and two digests. Each framework says which pass is the training's.
SpeechBrain and Fabric keep their own places.

If a resume finds another order, it warns and goes on, as a `Loader` does. An error there would end an unattended run for good, over part of one epoch.
Lightning's default then leaves the resume to Lightning, since the loader may have kept its own place. That is decided by the first batch, so that nothing need be held back.

## What the script has loaded

A Lightning script may load its sampler's state by itself, and putting ours over that lost samples. These ways to leave it alone were weighed:

| | why not, or why |
|---|---|
| Put ours back, and undo that if the first batch differs | The trial uses up the sampler's flag, or lhotse's loaded iterator. |
| Put nothing back if the script has a hook for checkpoints | Most such hooks save something else. |
| Compare the sampler's counts and flags with those of the first launch | Chosen. A place in a list or a dict is not seen, but is not written either. |

To see the script's `set_epoch`, its class's method is wrapped. A wrapper on the object would get into its pickles, and a marked integer into checkpoints.

## Cost

CPU time on one core of a busy machine, as the mean of 300 calls.

| | |
|---|---|
| the digest of 32 indices | 6 µs |
| that of a stream's batch of three tensors, two of 32 by 160,000 | 97 µs |
| opening a pass | 1.3 ms |
| a worker's mark, with one generator | 32 kB. States that workers share are stored once. |

## Wrong guesses

- A loader with processes calls its sampler's `iter()` twice, and restoring at the second seemed to undo its seed's draw. Importing SpeechBrain removes that second call.
- A digest first saw nothing of a batch of the script's own class, so the check passed, and a stream that resumed itself was skipped twice.
- 0.1.0 was thought to tell lhotse's sampler the epoch under Accelerate. Its own checkpoint showed that it did so only under Trainer and Lightning.
- Lightning's place was first given to each loader as that was made. A script may make them before the checkpoint is read, or twice.
