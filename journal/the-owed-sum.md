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
4. In the next step that commits, each of that ring's N members adds 1/N of the owed sum to its residual. That ends it.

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
