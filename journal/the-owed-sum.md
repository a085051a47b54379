# The owed sum

## The problem

An exact checkpoint, a pause and a leaver all needed the residuals to be zero. A *flush* made them so: one step travelled as
float32, and delivered every residual into that step's update. That has two faults.

- The update is divided by its own weight. A flush in an epoch's last step, which had 4 samples where others had 256, took a
  model's loss from 0.38 to 9.75.
- Only an update can take a flush. In an evaluation, or in a round with no work, its sum was written off. `Job` tried to foresee
  where a flush would fall, and each fix left another case.

## The design

An **owed round** is a flush with no gradient, whose sum goes to no caller.

1. Any member asks for it in the roll of a round, even of one that is refused. The next round is then the owed round, and every
   caller can know that beforehand, from its position. A gradient that is handed in to it all the same does not count.
2. It sums the residuals in float32, and leaves them zero, just as a flush does. Late members take part as they relay.
3. Its sum, the **owed sum**, becomes part of the state that all members share, beside the codec's. A worker that was away gets it
   by replaying the round, and a newcomer with its copy of the model.
4. In the next compressed step that commits, each of that ring's N members adds 1/N of the owed sum to its residual. That ends it.

A checkpoint that is taken between 3 and 4 holds the owed sum, by tensor. **A load only puts it back into the shared state.** So the
running job and a resumed one go on by the same code, and have the same bits.

Gradients are unscaled on their way into the ring, so the owed sum has no loss scale to keep.

### Why the shares are taken one step later

The first plan had the round's own commit write each member's share. But a member seals its next residual *before* its last
message leaves, since the round may then commit without its knowledge. At that moment it does not have the sum. A member that was
killed after sending would have lost its share, in a round that its survivors must commit. As shared state, the owed sum survives
any member, and the protocol needs no new kind of residual version.

It also serves a leaver. After the round its residual is zero, so it goes, and those that stay share the sum.

### What it does not do

An evicted worker keeps its own residual, which is not in the sum. Such a checkpoint has the owed sum and is not `exact`, so a
resume writes the rest off aloud.

## Options that were dropped

- **Add the owed sum to the next update.** That was the first rule, and it is the old fault again: that update may be a short one.
- **Give it to each chunk's owner, or to one neighbour.** In a prototype, residuals then grew 8 to 16 times over 8,000 steps with a move
  every 20 to 50. Equal shares stayed flat.
- **Send it in a copy's manifest**, beside the codec's state. A manifest travels whole, and may have 1 GiB. So the sum follows the
  model's own bytes, and a newcomer fetches it in slices like the rest.
- **Give it a key of its own in `ringsum_state`.** `torch.distributed.checkpoint` loads only the keys that a fresh state has, so it
  would have dropped the sum in silence. It rides in `codec`, in a tuple, which that library takes as one value.

## The wrappers

A wrapper's ring makes the round at the end of `backward()`, or in `flush()`. It hides the round, so that `ring.next_step` and a
script's own count still agree, and `request_flush(n)` means the same step as before. The frameworks flush at the save itself, which
removed all their code for foreseeing one.

A script that keeps clearing unapplied gradients gets *plain steps*, in float32. The first would deliver the residuals, and
they used to be written off before it. Now an owed round comes first, and **no plain step takes the owed sum**: it leaves that
alone, less the tensors that it discards, and another owed round adds to it. Any other step shares it out, and so [a flush delivers it](one-book-of-requests.md).

- A first try agreed on the plain step by an extra round, which all workers had to make. It hung after Ctrl-C, when only one worker had
  seen a discard. The request now rides in the roll.
- A resume among plain steps does need such a round. An ordinary one would share the owed sum out, and thirds do not add up to the same
  bits. So that round is a refusal, which can ask for an owed round and commits nothing.

## What it gains

The model that a pause took from a loss of 0.38 to 9.75 now goes from 0.39 to 0.43, against 0.42 for a pause in a full step.
That was measured with the new codec too, so it does not part the two changes.

With the old codec the round was not enough by itself. That codec knew the weight of the steps that had left the residuals, and forgot
it in a flush. A short step straight after a resume then had over 1.5 times its usual norm. The new codec needs no such memory.

## Periodic saves

They were to hold the owed sum by default, if that cost the reference job under 0.5% at a save every 1,000 steps.

A `Job` of 8 workers was run at a thousandth of that job's size and rate: 1.2e6 values, 10 Mbit/s, 1.5 s of compute, on a busy machine.

| | a step | a step with a save, three times |
|---|--:|--:|
| `exact_saves=False` | 1.9 to 2.1 s | 2.0, 2.0, 2.0 s |
| `exact_saves=True` | 1.9 to 2.1 s | 11.9, 10.4, 10.9 s |

That is 0.42 to 0.50%. With 256 workers a sum sends 14% more, which makes it 0.48 to 0.57%, and more once a step is nearer to its
compute. The wire alone needs 7.7 s there, which is 0.5% of 1,000 steps of 1.53 s. The checkpoint is also a third larger under AdamW.
So it was off by default.

That left the default resume losing about a step's gradient, to save half a percent. Now saves are exact unless `save_every` is under
1,000. The rule reads only the script's arguments, so all workers and launches agree on it. A rule by measured time would give a
resumed run other bits than an unbroken one.

Stock DDP has no such choice. With PowerSGD, saved as PyTorch's manual shows, a resume drops every rank's error but rank 0's, and gives
that one to all of them, in silence: `tests/pytorch/test_stock_feedback.py`.

## Limits

- Frequent rounds make residuals larger where the gradient has a steady mean. With 8 workers, and a mean as large as the noise,
  `report.residual` after 300, 600 and 900 steps was 7.9, 7.7 and 7.6 with no flush, 8.3, 8.7 and 10.6 with one every 200 steps, and
  17.5, 33 and 40 with one every 20. With no mean it stayed at 2. The likely cause is that sharing moves the owners' holdback to senders.
- A `Job`'s pause makes its round only once its first save is confirmed. The two could overlap.
- Each process of a replica hashes the whole owed sum in a save, and holds a whole one during a load.
- The fault lab balances owed sums through kills, pauses and leaves, but not through loads. The simulator covers those.
