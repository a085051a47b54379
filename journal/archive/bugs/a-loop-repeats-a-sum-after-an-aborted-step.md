# After `StepAborted`, a loop's `continue` made a second sum on only some workers

**Fixed**, and **given up** for a `max` that changes while a worker is frozen or down. A tester suspected it from reading.

**How it showed.** Four workers summed a count at the top of the loop. Two froze, and the step raised on the others, which went back to the top. Their second sum was 10, the first had been 40, and the weights differed at exit 0.

**Cause.** A call is matched by its place since the last step. The second sum had a new place, which the frozen workers never came to.

**Fix.** Once a step has been tried and has not ended, a call from the lines of an earlier one goes back to that one's place. It gets the same answer, or raises `CallMismatch` if its values differ.
`BadInput` ends its step, and is not affected. Nor are the PyTorch wrappers, which try again by themselves.

**Test.** `test_a_loop_that_goes_on_after_an_aborted_step_is_given_the_same_sums` and `test_a_sum_of_other_values_is_refused_after_an_aborted_step_but_not_after_bad_input`.
The first case now gives 40 on all, also with a save and a barrier at the top.

**Cost.** A loop that goes on with a new batch, and sums something of it before the step, raises. Outside the wrappers a collective walks the stack up to twice more, and keeps a digest until the next step.

**Attacked**, with three workers, `min_workers=3` and one killed. **The fix had two new faults**, and each script worked without it.

- After the place has gone back, a new save lands on an earlier one. To the same path it returns and writes nothing, and to another it raises `CallMismatch`. A second save in the handler of `StepAborted` is not written either.
- A flag to stop, agreed by `max` at the top of the loop, raises `CallMismatch` once a signal has set it. So a job that lacks workers and is then preempted makes no last save.

**That fix is replaced.** Nothing goes back to an earlier place now. `retries.py` keeps up to 16 MB of a turn's answers, and gives them again without a call. A save, a barrier and a `max` are made anew, as before,
so a `max` that is repeated could still lack a frozen worker's part, until the change below. Both of the tester's scripts are OK: `test_a_job_whose_steps_abort_can_agree_to_stop_and_save_anew`.

**Attacked again. A stop that is agreed by `broadcast` or `sum` no longer works while steps abort.** The worker whose flag has changed raises `CallMismatch`, and the other is given the old answer and goes on.
At 027e0adf both stopped and saved. Sums that change in each turn were right around a step with a NaN. More than 16 MB of answers was not tried.

The stop by `broadcast` or `sum` stays refused. To make those anew would bring back the wrong sum.

**The repeated `max` is fixed, if its values are the same.** One worker went back to the top while the other was in the step, and they trained with 0 and 5. The first answer's parts now stand for workers that the
new one lacks: `test_a_max_that_is_repeated_has_the_part_of_a_worker_that_saw_no_abort`. A `max` now costs the walks of the stack and the digest that a sum does.

The tester of the core showed the same with real faults: two of four froze, and the weights were -1.1 against -0.8 at exit 0. That script is now right, with a freeze and with a restart.

**Over 16 MB of answers were made anew**, with the same silent result. A repeat of one that was not kept now raises `CallMismatch`, also where all went back: `test_a_sum_whose_answer_was_not_kept_is_not_made_anew`.

**So were all calls if it was `catch_up()` that raised.** The tester's random load met that. It now counts as a try at the step: `test_a_loop_that_goes_back_after_an_aborted_catch_up_is_given_the_same_sum`.

**A restart kept no answers in the round of its copy**, so it raised `CallMismatch` if its first step aborted. It now keeps those from the top of its loop on: `test_a_restart_whose_first_step_aborts_is_given_the_same_sum`.

**A `max` whose values have changed returns the earlier answer if a worker has gone on to the step with that**: `test_a_max_that_is_repeated_with_a_larger_value_is_the_same_on_all`.
A flag to stop then counts in the next turn. While steps abort it gets through, since [the call waits for the others](no-save-after-an-aborted-step.md).
An earlier attempt raised whenever a call lacked such a worker, and ended the loop that only repeats its `max`.

**Given up: a `max` that has changed while a worker is frozen or down** (`test_a_max_that_is_repeated_with_a_larger_value_is_the_same_as_on_an_absent_worker`). That worker keeps the first answer.
Two scripts look the same. In one the `max` is a flag to stop, the missing worker is dead, and the call must return so that the rest can save. In the other it is a scale, the worker will wake, and the call must raise.

**Attacked again.** With real aborts a repeated `max`, barrier and sum had one answer each. **The tester found** that a repeat which a signal ended forgot the first answer. Made again, that `max` gave 3 where the others had 4, at exit 0.
An interrupt just before the step is no try at it, so a loop that then goes back makes a new call, which raised `CallMismatch` among four workers. That has [a file of its own](an-early-interrupt-makes-a-loops-collectives-anew.md).

The first is fixed: the answer is put back after an exception (`test_a_repeated_max_that_is_interrupted_still_has_its_first_answer`). That was attacked by reading only, which found nothing.
