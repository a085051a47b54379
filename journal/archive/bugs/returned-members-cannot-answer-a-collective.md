# Members that had just returned ended the job in a collective

**Fixed.**

## How it showed

Twice in the check of the promises, under Trainer with `min_workers=2` of 4 and of 5. During a save, the members of
the last step were killed or frozen, and the ring was left with workers that had just come back. They had the latest model, but raised
`TooFarBehind`. The frozen ones then woke to a ring with no member, and the job was lost. Its checkpoints were whole.

## Cause

A new member could not know which of the round's collectives had been answered before it came, so it could decide none. And one that had been given a copy of the model only listened until its next step, so an answer would have been empty.

## Fix

A new member asks its neighbours in the tree which collectives may have an answer. One that has entered the same view accepts nothing more in earlier ones, so its list is complete. The new member fetches those answers, and vouches for the rest. It offers nothing, and its `catch_up()` does not end, until it has heard, or for `heartbeat_timeout`.

If an answer has only listeners, every caller makes that call once more, and their values count. One at the top of the loop may have left out calls that a woken worker has yet to make, so those two are never mixed.

`TooFarBehind` remains right for an answer that died with all who had it.

## Test

`test_a_member_that_has_just_returned_answers_a_collective_when_the_others_are_lost` and `test_a_restart_hears_what_the_lost_members_were_told_and_then_sums_and_saves`. The planted bug "a new member vouches for answers that it has only heard of" is for the simulator's check of one answer.

## Cost

The protocol has two more messages, and an admission takes one more round trip. Of several listeners, one that comes late to the repeated call counts as gone in it.

## Attack

No way to two answers was found in the testimony, by reading or in [those jobs](short-view-loses-its-last-member.md#attack), which also checked that every part of an answer came from the same call and the same weights. Under PyTorch, a worker that held only a copy [saved what its set-up had loaded](a-lone-restart-saves-what-its-set-up-loaded.md). Its search for the top of the loop [could stop too soon](a-restart-takes-an-empty-answer-for-the-top.md).
