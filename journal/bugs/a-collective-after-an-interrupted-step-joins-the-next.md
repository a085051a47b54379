# A collective after an interrupted step went into the next step's call

**Fixed.** The tester of the core found it, with a random load.

**How it showed.** A signal ended `allreduce` just as its step committed, and the loop went back to a `mean` at its top. That worker's value of step t was averaged with the others' of step t + 1. All had a wrong mean, and the weights differed at exit 0.

**Cause.** The place of a collective followed the ring, which had moved on, though the script had yet to be given the step.

**Fix.** While a step is unclaimed, a call that was made before it is a repeat, and gets its first answer. With other values it raises `CallMismatch`, but for a `max`. A save that the loop goes back to raises `CallMismatch`, as does a loop that goes back a second time.
A call from other lines still belongs after the step, so a save in the handler of Ctrl-C meets those of the workers whose step had returned.

**Test.** `test_a_loop_that_goes_back_after_an_interrupted_step_stays_out_of_the_next` and `test_after_an_interrupted_step_only_a_save_that_came_before_it_is_refused`. The tester's script had no wrong mean in 10 interrupts.

**Cost.** A flag that the handler sets counts only in the `max` after that step: `test_a_flag_that_is_set_as_a_step_commits_stops_all_after_that_step`. A flag that is summed or broadcast raises.

**Attacked** by its finder. A `begin_step()` that the loop went back to marked the next step's top, so a restart was silently given another call's answer. It now marks nothing while the step is unclaimed.
Test: `test_it_does_not_mark_the_next_steps_top_for_a_restart`.

That refusal was at first an `OutcomeUnknown`, which a loop would catch and meet again for ever. It is now a `CallMismatch`.

**Attacked.** Four workers went back to a `max`, a barrier and a sum after some 1,400 interrupted steps, with no second answer. That was with the mends of both of the tester's finds.
**One is** that a loop which retries `OutcomeUnknown` spins for ever at a save that it went back to, where it used to exit. To raise `CallMismatch` there ends it. [The other](a-loop-repeats-a-sum-after-an-aborted-step.md) is a repeat that is itself interrupted.

**That was attacked too, and has a cost.** If `begin_step()` comes before the `catch_up()` that takes the interrupted step, the next top has no mark. If most workers are interrupted so, a restart in that round raises `CallMismatch`.
It finished before, and does with `begin_step()` after `catch_up()`. No fix was tried.
