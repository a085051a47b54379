# A step's only member outvoted the sound replicas

## How it showed

`a_short_step_lets_one_replica_outvote_all`: a damaged worker was the only member of an epoch's last step. The three sound ones
raised `Diverged`, restarted, and took and saved its model.

## Cause

The vote counted a majority of the step's members, however few they were.

## Fix

A worker is outvoted only if the members are most of the ring, and half the ring is against it. A difference from fewer is logged,
and left to the next step. If none follows, the job fails at its end.

## Test

`tests/pytorch/test_right_weights.py`: `test_the_only_member_of_a_step_does_not_outvote_the_sound_replicas`.

## Cost

A damaged worker that is idle in such a step is found a step later.

## Attack

In five rings of 3 to 5 workers, with 1 to 3 of them idle and the damaged one a member or idle, it
alone raised `Diverged`.
