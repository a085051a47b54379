# A collective after an interrupted step went into the next step's call

**Fixed**, with one loud cost that is open. The tester of the core found it, with a random load.

**How it showed.** A signal ended `allreduce` just as its step committed, and the loop went back to a `mean` at its top. That worker's value of step t was averaged with the others' of step t + 1. All had a wrong mean, and the weights differed at exit 0.

**Cause.** The place of a collective followed the ring, which had moved on, though the script had yet to be given the step.

**Fix.** While a step is unclaimed, a call that was made before it is a repeat, and gets its first answer. With other values it raises `CallMismatch`, but for a `max`. A save that the loop goes back to raises `CallMismatch`, as does a loop that goes back a second time.
A call from other lines still belongs after the step, so a save in the handler of Ctrl-C meets those of the workers whose step had returned.

**Test.** `test_a_loop_that_goes_back_after_an_interrupted_step_stays_out_of_the_next` and `test_after_an_interrupted_step_only_a_save_that_came_before_it_is_refused`. The tester's script had no wrong mean in 10 interrupts.

**Cost.** A flag that the handler sets counts only in the `max` after that step: `test_a_flag_that_is_set_as_a_step_commits_stops_all_after_that_step`. A flag that is summed or broadcast raises.

**Attacked** by its finder. A `begin_step()` that the loop went back to marked the next step's top, so a restart was silently given another call's answer. It now marks nothing while the step is unclaimed.
Test: `test_it_does_not_mark_the_next_steps_top_for_a_restart`.

**That has a cost, which is open.** A later tester had `begin_step()` come before the `catch_up()` that takes the interrupted step. The next top then has no mark, and if most workers are interrupted so, a restart in that round raises `CallMismatch`.
It finished before, and does with `begin_step()` after `catch_up()`. No fix was tried. `test_a_restart_finds_the_top_if_the_others_took_an_interrupted_step_from_catch_up` is expected to fail.

**Another tester found two faults, and both are fixed.** The refusal of a save was at first an `OutcomeUnknown`, so a loop that retries that error spun for ever, where it used to exit. It is now a `CallMismatch`.
[The other](a-loop-repeats-a-sum-after-an-aborted-step.md) was a repeat that is itself interrupted. With both mended, four workers went back to a `max`, a barrier and a sum after some 1,400 interrupted steps, with no second answer.
