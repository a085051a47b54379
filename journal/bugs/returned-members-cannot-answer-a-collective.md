# Members that had just returned ended the job in a collective

**How it showed.** Twice in the check of the promises, under Trainer with `min_workers=2` of 4 and of 5. During a save, the members of
the last step were killed or frozen, and the ring was left with workers that had just come back. They had the latest model, but raised
`TooFarBehind`. The frozen ones then woke to a ring with no member, and the job was lost. Its checkpoints were whole.

**Cause.** Only members of the last step decide the collectives that follow it.

**Fix.** **Open.** None has been tried.

**Test.** Expected to fail: `test_a_member_that_has_just_returned_answers_a_collective_when_the_others_are_lost`.

**Cost.** None.
