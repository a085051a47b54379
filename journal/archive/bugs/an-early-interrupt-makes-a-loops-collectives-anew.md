# After Ctrl-C early in a step, a loop's collectives were made anew

**Fixed inside the step's call, and given up before it.** The check of the promises met it in 4 of 40 runs of `again`.

**How it showed.** A NumPy worker went back to its collectives after Ctrl-C, and raised `CallMismatch` or `OutcomeUnknown`. A `mean` raises nothing: in the test it was 0, where the other worker had 5.

**Cause.** A call is a repeat only if the ring has counted a try at the step since. `allreduce` counted after it had checked the gradients, and not at all if an earlier call's step was unclaimed. `catch_up` counted only in its wait.
Four runs with only signals, and the stack of each, had 20 workers that raised. Each one's last interrupt was at such a place.

**Fix.** An interrupt anywhere in the body of `allreduce`, `finish` or `catch_up` counts as a try.

**Test.** `test_a_loop_that_goes_back_is_given_the_same_mean_wherever_its_step_was_interrupted` strikes at each point but the first.
Seven runs of `again` with only signals, and some 4,000 interrupts, then passed. None of those happened to come at the entry.

**Cost.** After such an interrupt, a loop that goes back to a sum with other values raises `CallMismatch`, as it did after a later one.

**Given up: an interrupt before that body**, in the script's own code, in `begin` or `add`, or as the call is entered, which is before any `try`. Five of those 20 were at the entry, so **`again` still fails now and then**.
`test_a_loop_that_goes_back_is_given_the_same_mean_if_it_was_interrupted_before_its_step` is expected to fail.
A loop that went back looks like one that calls `begin_step()` and `mean` for each of two micro-batches. The first needs the old answer, and the second a new one. Two attempts were run, and undone:

- A second `begin_step()` counted as a try. That test passed, but the loop of two micro-batches, which has no fault, never ended.
- A `mean` that most workers had passed raised, as a `sum` does. With three workers that gave an error, but with two the answer was still wrong. It also ended a script in which one worker takes one `mean` more, which works today.

An interrupt in `begin` or `add` could be counted, but a script that only repeats its `add` may make a new call from the same line for each tensor. That was not tried.

**Attacked** by reading, and by one job of three processes whose loop went back after SIGINT in `allreduce`. Nothing was found in this fix.
