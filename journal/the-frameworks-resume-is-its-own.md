# A framework's resume is its own, and the place in the data is exact or refused

## The problem

Twelve open rows of [the known issues](known-issues.md), and six that stock DDP shares, came from one habit. After a fault, the integrations guessed what a script meant and went on.
Accelerate's `epochs()` knew a look at the data by the text of its source line, and a stage by its number of epochs. Samplers were disassembled to find a module's generator.
A sampler's class was patched to see who called `set_epoch`. Trainer and Lightning were given evaluations and scheduler steps that their own resumes skip, if the script's hooks looked harmless.
Each fix had brought a new case. One, the owed evaluation, made every restart of some scripts fail, where stock Lightning resumes.

## The rule

ringsum calls no hook, evaluation or scheduler of a framework. It keeps the place in the data, and that place is exact or refused. A refusal comes in the first run wherever it can be known then.

## Choices

**Finding an unrepeatable order in the first run.** Four ways were weighed, and only the last was built.

| way | why not, or why |
|---|---|
| Compare digests at the resume only | An unattended job ends at its first fault. It stays as the last check. |
| Draw the real sampler twice at the start | It uses up a loaded place, and cannot be done inside a pass, where Accelerate first learns of a save. |
| Draw it in a forked child | It has no side effects, but forks a process that has the ring's threads and OpenMP's. |
| Draw 16 batches twice from a deep copy | Chosen. A sampler that cannot be copied is left to the resume's check. One that uses up a list made by `set_epoch` is refused wrongly, and must say `"go on"`. |

**Streams** were first left to the resume's check. But they are compared by their batches' values, and random augmentation is ordinary in speech, so such a job would have ended at its first fault.
Reading a stream twice at the start would abandon its generator, which has cut a streaming cache short before. Judging by labels alone would be one more guess. So a run that saves inside a stream's epochs must give `on_other_order=`.

**Lightning's `resume_in_epoch`.** Requiring it of every fit that saves inside an epoch would be simplest. But a loader whose samplers are all PyTorch's has no place that a script could keep, so only one meaning exists, and nothing is asked.
`tell_epoch=True` implies it, so that a recipe with its own batch sampler needs one new argument.

**Lightning's counts.** The first plan was to leave Lightning wholly alone after a checkpoint at an epoch's last batch or end. Its source shows why that fails the place.
It then skips the next epoch's `on_train_epoch_start`, where scripts call `set_epoch`, and leaves its count of started epochs one short, so that a later resume repeats an epoch's batches. With `max_steps` it runs an empty epoch.
So ringsum sets those counts as an unbroken fit would have them. That is the one place where a hook runs that stock Lightning would skip.

**Accelerate's `break`.** A save after a `break` means "stop here" or "this epoch is over". Refusing that save until the script says which would lose the save of a script that breaks on SIGTERM, which no first run shows.
So the save means "stop", and a script that then goes on to another epoch is refused, in its first epoch. The notes that were added to finished checkpoints are gone, and old ones are still read.

**Accelerate's count of batches.** The plan was to refuse a save unless the batches given equal the steps times the accumulation. That refuses GANs, accumulation by hand, and a script that leaves out one bad batch in its fifth hour.
Instead the place is what the pass had given at its last step. That also mends a save that precedes its batch's training, which had lost that batch.
A prefetcher shows at an epoch's first step, as more batches than backward passes. A wrong guess: that this could be judged anew in each launch. A resume whose first batch is left out looks the same, so the checkpoint carries the verdict.

**Trainer on other workers.** Trainer works out its epoch from its step. ringsum already shifted that step for epochs of unequal length, by a running count. It now works the shift out from the checkpoint's own epoch and batch, which makes a resize exact too.

**Repeats of less than a step** are still allowed when a plainly shuffled epoch resumes at another size. `DistributedSampler` pads by as much, and nearly every resize of a large fleet would otherwise stop.

## What it cost

Users lose the owed evaluation, the owed step of a plateau scheduler, and the rest of an epoch that `max_time` cut short. [Tests](../tests/integrations/test_stock_limits.py) show that DDP lacks them too.

The review expected this to remove 800 to 1,500 lines. It removed about 190. Readers of three releases' checkpoints stay, and the refusals, their messages and the trial of a sampler are new.

Older releases of Trainer have no method for leaving batches out. For those alone, `train()` still swaps the function `skip_first_batches` in Trainer's module while it runs.
