# After `StepAborted`, a loop's `continue` made a second sum on only some workers

**Fixed.** A tester suspected it from reading.

**How it showed.** Four workers summed a count at the top of the loop. Two froze, and the step raised on the others, which went back to the top. Their second sum was 10, the first had been 40, and the weights differed at exit 0.

**Cause.** A call is matched by its place since the last step. The second sum had a new place, which the frozen workers never came to.

**Fix.** Once a step has been tried and has not ended, a call from the lines of an earlier one goes back to that one's place. It gets the same answer, or raises `CallMismatch` if its values differ.
`BadInput` ends its step, and is not affected. Nor are the PyTorch wrappers, which try again by themselves.

**Test.** `test_a_loop_that_goes_on_after_an_aborted_step_is_given_the_same_sums` and `test_a_sum_of_other_values_is_refused_after_an_aborted_step_but_not_after_bad_input`.
The first case now gives 40 on all, also with a save and a barrier at the top.

**Cost.** A loop that goes on with a new batch, and sums something of it before the step, raises. Outside the wrappers a collective walks the stack up to twice more, and keeps a digest until the next step.

**Attacked**, with three workers, `min_workers=3` and one killed. **The fix has two new faults**, and each script works without it.

- After the place has gone back, a new save lands on an earlier one. To the same path it returns and writes nothing, and to another it raises `CallMismatch`. A second save in the handler of `StepAborted` is not written either.
- A flag to stop, agreed by `max` at the top of the loop, raises `CallMismatch` once a signal has set it. So a job that lacks workers and is then preempted makes no last save.

**That fix is replaced.** Nothing goes back to an earlier place now. `retries.py` keeps up to 16 MB of a turn's answers, and gives them again without a call. A save, a barrier and a `max` are always made anew, as before,
so a `max` that is repeated may still lack a frozen worker's part. Both of the tester's scripts are OK: `test_a_job_whose_steps_abort_can_agree_to_stop_and_save_anew`.

**Attacked again. A stop that is agreed by `broadcast` or `sum` no longer works while steps abort.** The worker whose flag has changed raises `CallMismatch`, and the other is given the old answer and goes on.
At 027e0adf both stopped and saved. Sums that change in each turn were right around a step with a NaN. More than 16 MB of answers was not tried.

The stop by `broadcast` or `sum` stays refused. To make those anew would bring back the wrong sum.

**The repeated `max` is fixed, if its values are the same.** One worker went back to the top while the other was in the step, and they trained with 0 and 5. The first answer's parts now stand for workers that the
new one lacks: `test_a_max_that_is_repeated_has_the_part_of_a_worker_that_saw_no_abort`. A `max` now costs the walks of the stack and the digest that a sum does.

**Given up: a `max` that has grown, and a new call in the handler.** The worker that is in the step keeps the first `max` (`test_a_max_that_is_repeated_with_a_larger_value_is_the_same_on_all`).
With real aborts half a second apart, a handler's sum of 1 and 10 was 1 on both, with a warning (`test_a_sum_in_the_handler_of_an_aborted_step_has_every_callers_part`).
The attempt raised `WorkerMissing` whenever a call lacks a worker that is in the step. It ended the loop that only repeats its `max`, and by the same line it would end one that agrees to stop and save.
A flag to stop and a length to pad to are the same call, and only one may go on without that worker. Nor can the call wait for it: it may never see the step raise, and then makes no call.
