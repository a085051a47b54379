# An accepted change of schedulers kept the old rate

**Ended:** a changed scheduler is now refused. A `LambdaLR`'s new function applies from its next step, as in PyTorch. See [the design](../../loading-a-scripts-objects.md). What follows is from before that.

**Found by.** A model that tried resumes as an operator would.

**How it showed.** A finished cosine that gave way to a plateau, or to a scheduler of another name, left the rate at 0. An added cosine began at its top. A longer `LambdaLR` had an epoch at 0.

**Cause.** Only schedulers of the same name were replayed, and a function is in no state.

**Fix.** A new scheduler that has a place, a swap with a plateau, and the removal of one of several are refused. After an accepted change a lone `LambdaLR`'s function is asked again if its rate is 0.
Asking always was undone, since a function may read state that has moved since its last step. So it is **still open** that any other rate lasts until the next step: `test_a_function_that_had_not_run_out_gives_its_new_rate_at_once` is expected to fail.

**Cost.** Such a script must set its rate from `job.step`.

**Test.** `test_a_change_whose_rates_cannot_be_told_is_refused_before_any_step`, `test_an_accepted_schedule_has_the_rates_of_a_new_run`.
