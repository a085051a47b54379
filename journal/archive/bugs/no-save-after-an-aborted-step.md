# After a real `StepAborted`, a save, a barrier or a `max` raised `CallMismatch` on all

**Fixed**, but for two loud cases. The tester of the core found it.

**How it showed.** Two of five workers died at `min_workers=4`. The three that were left called `model.save` in the handler of `StepAborted`. All raised "called a save where w1, w2 made no call", and no file was written.
So did a NumPy loop that went back to a `max`, a barrier or a save. With two survivors, a sum in the handler lacked one's part.

**Cause.** Each step aborts by its own timer. The first worker to raise made its call while the others were still in the step, and their threads answered, for good, that they had passed it. The older test faked the abort, so nobody was in a step.

**Fix.** A call now says whether its caller's step of that round was refused. If so, and while the view is short, a member that is in that step is waited for as if it were before it.
That only delays a member's offer, so a collective still has one answer. The wait ends when that caller comes, when the view is no longer short, or at the call's timeout.
A restart's calls in its set-up follow no abort, and do not wait: the ring may be waiting for that restart.
A repeated `max` or barrier that most have passed, as when the ring has just become whole, returns its earlier answer.

**Test.** `test_a_sum_and_a_save_in_the_handler_of_an_aborted_step_wait_for_all`, with real aborts, and `test_a_max_and_a_barrier_can_be_repeated_though_most_have_gone_on`.
The tester's scripts pass with a save, a barrier and a `max`. The simulator's callers make their collective before their first try at a step, so it says little of the new wait.

**Cost.** One more field in a collective's messages. The first such call takes some 6 s, since the short view starts the others' timers again.

**Still open.** A save after `StepAborted` raises `CallMismatch` if most others' steps go on without raising: `test_a_save_can_be_repeated_though_most_have_gone_on`. No file is harmed. No fix was tried.
Steps that abort in a view that is not short, as after eight rings in a row have failed, get no wait either. That was not run.

**Attacked.** No endless wait or second answer came of the new wait. Loops with a `max`, a barrier, a sum or a save outlasted a death and a second restart. With two of five killed or frozen at a random time, the handler saved in 11 of 12 runs, and in one all stayed in doubt.
A handler of `OutcomeUnknown` gets no such wait, and its sum raised `CallMismatch` in each of the 4 runs of 20 that had that error. Call only the step again then.
That is **open**. A call notes only `StepAborted`, so it does not wait for those that are in the step. No fix was tried.
`test_a_sum_in_the_handler_of_a_step_in_doubt_waits_for_all` is expected to fail. In it the root dies with every vote, and the others go back to the step while one makes its sum.
