# After a tie, the member whose bits were wrong could go on alone

**Fixed.** An attack on [another fix](one-member-outweighs-a-new-one.md) found it, in the simulator.

**How it showed.** In a ring of two at `min_workers=1`, a member whose every vote was wrong often outlasted the healthy one, and trained on with nobody to check it.
At `min_workers=2` the healthy one could be ended too, and its restart was then given the other's model. Two against two went the same way.

**Cause.** Once all had spoken, a tie was broken by the order of the digests, or against the member that was new.

**Fix** (`decide.rs`). A tie blames nobody, and the round is tried again. If that ties too, the next view says that the run is deadlocked, and every worker that it lists ends, and says why.
It is a view, and no mere refusal to write one, since the first member to give up would otherwise leave the run to the other.

**Test.** `a_member_whose_bits_are_wrong_does_not_outlast_the_only_other`, `test_two_workers_that_keep_disagreeing_both_end`, and the scripts
`one_wrong_result_ends_neither_of_two_members` and `two_members_that_keep_disagreeing_both_end`. The simulator no longer excuses a healthy member that is ended in a tie.

**Cost.** A lasting fault in a ring of two ends the job, where it was even odds that the healthy member went on. So does a faulty newcomer to a ring of one. One flipped bit
there now costs an attempt, and no worker. A member that is left alone by a death, with no tie before it, is checked by nobody, as ever.

**Attack.** Real rings of two and four that kept disagreeing all ended, and the job started again. Ones whose members loaded the same checkpoint at different moments went on.
But a death between the two attempts left the run to the other side.

## A member is lost between the two attempts

**How it showed.** A tester of the fix killed the healthy one of two just after the tie's view. The other had a wrong codec state, and was given its sum without an error.
By reading, `min_workers=2` was no cure, since a view commits a round for which its only reporter is ready.

**Fix.** A view says `Tied` until two members have agreed. If one is then left to step alone, or the round would commit on its word, the run is deadlocked. Entering such a view commits nothing.

**Test.** `test_a_worker_does_not_go_on_alone_if_the_other_dies_after_a_tie`, `one_side_of_a_tie_does_not_go_on_when_the_other_is_lost_before_they_have_agreed`,
and the script `a_member_that_is_left_alone_after_a_tie_ends`.

**Cost.** The survivor ends even if it was the healthy one. A view's `split` has a fourth value.

**Attack.** Real healthy rings of two that loaded a checkpoint every fifth step, through six kills each, never ended. Nor did simulated ones with one tie and then a broken link, a hung trainer or a rollback.
A member that is only paused in the retry, for long enough to be evicted, is lost too, and both end. If `min_workers` keeps the survivor waiting, a restart copies its codec state, and so checks only its arithmetic.
