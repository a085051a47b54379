# What a restarted or resumed PyTorch script has

## The problem

Scripts tried from outside trained well until their first restart, and then went wrong. A worker that missed `if step == 20: unfreeze` left
the encoder's gradient 56% wrong, in silence (measured from outside, not repeated). After a dry run, or with a scheduler that was made late or stepped at the top
of the loop, no restart ever succeeded. nanoGPT's resume began again at step 0. `test_replicas.py` and `test_checkpointing.py` have each case.

## One point in the loop

Members take a copy inside `backward()`. A joiner applied it at its first use of `model.step`, which is at the top of the loop or in its set-up. All
that a script does between those two points was done twice, or undid the copy. So the joiner now applies it for the last time inside its own first
`backward()`. It also applies it when the loop begins, for what the loop reads or saves before that. Reading `model.step` no longer does anything.

Parameter groups are rearranged only the last time. Earlier, `if step >= 20 and not done: add_param_group(...)` would find its group there already, and raise.

## Dry runs

| a backward pass is a dry run if | verdict |
|---|---|
| it comes before `model.steps()` | A loop over `range` never calls that. |
| the first workers made that many | A guess: a resumed script often skips its scan. |
| no optimizer step follows, and the joiner is given that step again | A script that skips a step for its large norm would be given it for ever. |
| no optimizer step follows, and the joiner fetches the model again | Always right, but each pass costs a copy of 14 GB. Kept as the fallback. |
| **the copy says that the job is inside `model.steps()` or a `Loader`, and this worker is not yet** | chosen |

On the first workers a dry run is a real step, as it is under DDP, and is taken off the count when the loop begins. A joiner adds no gradient
until its optimizer has applied one of the job's steps, so a dry run's batch is never summed into training.

Two wrong guesses. At first the copy said that the job *had begun* such a loop. A joiner that skipped it, for a later `while`, would have trained alone for ever.
And we took a forward pass for the end of a step, so a script with one between `backward()` and its update would never have counted again.

The test of that fallback failed about once in 150 runs on a loaded machine, and we blamed its copies. Slowing the joiner at every point never made it fail. The cause was elsewhere:
each wrapper added a hook to PyTorch's global table and took it out when it was collected, and `optimizer.step()` raises if that table changes while it runs. There is now one hook, for good.

## A copy of the model that the script takes

After wrapping, a restarted worker's weights are the job's of now. So its frozen reference differed, and all replicas ended at 53.27 for DDP's 51.78. A hook on a layer is copied with
that layer, so a `deepcopy` can be seen. Tracking it unasked would be right for a reference, but would make a copy that only rank 0 keeps raise `Diverged`. So the restart is refused.

## What we could not remove

We looked for mechanisms here that one refusal could replace. Each of these is 20 to 50 lines, by reading, and none was removed:

| mechanism | without it |
|---|---|
| dry runs of a turn's first passes | No worker of a GAN could restart. |
| a second copy after a dry run that no loop marks | Nor could one of a `while` loop with a memory scan. |
| the hash of a set-up call's stack | A restart that leaves out a broadcast gets its answer for the next, in silence. |
| the frame of `broadcast_object_list` | A restarted rank 0 keeps its own objects, in silence. |
| the warning of a broadcast checkpoint's path | The first sign would be a restart that fails. |

## Several passes in one turn of the loop

With accumulation outside `no_sync()`, or a GAN's two optimizers, a copy may come from any of the turn's `k` passes, and a restart begins at the first.

| option | verdict |
|---|---|
| members give copies only in the first pass | A ring that needs the worker for its quorum never gets there. |
| fetch again until the passes agree | About `k` copies, and the calls before the first pass find no answer. Kept for a worker that is already inside the turn. |
| **the copy says how many passes the turn has had, and the joiner makes those as dry runs** | One copy. Its collectives listen to the rounds of those passes. |

`model.steps(n)` at first counted backward passes. Tried from outside, a loop with four in a turn made 10 updates for 40 in silence, and one that
accumulated over turns never ended. Refusing both was smaller, but they are ordinary. A count of turns beside `model.step` would have to be saved with it, and scripts would
mix the two up. So inside that loop `model.step` itself counts turns.

An optimizer is given no gradients after a dry run. That also saves a second copy after a warm-up that the script undoes.

An overflow is handed to the script as infinite gradients. With optimizers that take turns, nobody cleared those of the other one, and one overflow stopped all
training in silence. Giving them only to the culprit's optimizer fails where two step together, since a `GradScaler` raises on one that has no gradient. So all get
them, and all but the culprit lose them at the next pass.

## Where the step is saved

| in | verdict |
|---|---|
| the wrapper's `state_dict`, as hidden metadata beside a digest | Lost by `model.module`, safetensors and any load before wrapping. Evaluating an old checkpoint moved the step, which needed a second mechanism to move it back. Removed. |
| Adam's own count | SGD has none, and it leaves out overflows. A guess. |
| nowhere: the script must say | Dullest, but nanoGPT's three lines would start over or be refused. |
| **the optimizer's first group, and the script may say** | PyTorch keeps unknown keys there through a load, so it arrives even before wrapping. |

The key is left out at step 0. `torch.distributed.checkpoint` loads only the keys that a fresh optimizer has, and demands all of those. So with the key it could not
load DDP's files. Without it, it drops our step, and `model.steps()` refuses an optimizer that has a history and no step.

One digest remains, in `ringsum_state`, since that may be saved in a file of its own, later than the weights.

## The fingerprint

Twelve parts of 16 bits, each with its own majority, so `Diverged` can name the part. Tensors are sampled, joined on their device, and downloaded
once. CPU time for 1,000 tensors of 1.2e6 values with AdamW, median of 125 steps, on a busy machine. It has not been timed on a GPU.

| | ms a step |
|---|--:|
| weights only, as before | 0.16 |
| all parts | 0.76 |
| and a tracked average of the weights | 1.5 |
| with a group for each tensor | 12 |

A sample would miss a few rows of a codebook, so buffers that are not shared are summed in full on their device. Sharing every buffer, as DDP does, would send a
table of 5,000 positions by 1,024 as 27 MB in each step of 300. So the smallest are shared, up to about 1% of a step, and a larger one that changes is refused.

A step that overflows carries no buffers, and nor does one that lost its first member. We had let each replica keep its own until the next. Generated scripts showed
that evaluation then differed by worker, and that a codebook's next gradient was not DDP's. Such a step is now followed by a broadcast. Going back to the last step's
buffers would need no message, but would undo what the script itself had written to them.

DDP sends buffers before a forward pass, and we after a step, so one that the script set on rank 0 alone came a step late. A broadcast before each pass would make all wait for the
latest worker. So the sender adds a digest of what its pass began with, and a member whose own differs raises. Running statistics are left out, since no gradient depends on them.

## `.grad`

We swap the memory of `.grad` to save a copy, which left a script's views behind. Now we copy if anything else uses that memory. DDP's hook runs after the
script's, so ours moves itself to the end before each pass. A worker that is behind cuts its graph at the outputs, which broke `torch.autograd.grad`. A function that
passes gradients on only for that call would not do: autograd still visits the rest of the graph, and runs compiled parts on zeros. So a worker stops cutting
once it has seen such a call. A cut pass inside `no_sync()` leaves `.grad` None, which crashes a script that reads it. We tried zeros there: a script with
sharpness-aware training then raised `Diverged` instead, and one that logs the norm would log a made-up value. So it stays None.
