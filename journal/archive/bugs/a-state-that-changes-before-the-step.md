# A NumPy loop that changed its state above `allreduce` did so twice after a copy

**Fixed.** Found by a tester of the core.

**How it showed.** With `t += 1` at the top of the loop, and `continue` at `StaleGradient`, a restart ended with t = 81 and the others with 80. All exited 0.

**Cause.** Donors copy inside `allreduce`, after the change. The restart made it again, was given a new copy and `StaleGradient`, and made it once more, unwatched.

**Fix.** The state is watched after any `StaleGradient`, and after a `catch_up()` that follows a copy, until a gradient begins. If it changes again after `StaleGradient`, the call fetches a copy and
sits its step out, so the script goes on where the copy was made. Donors may also copy in `catch_up()`, above the change, so a script that calls that gets an error, which says what to move.

**Test.** `test_a_restart_does_not_repeat_a_change_at_the_top_of_the_loop`, `test_with_catch_up_such_a_restart_is_refused_before_it_counts`.

**Cost.** Three copies for such a restart. With `catch_up()` it cannot return, even if its change would do no harm twice, as when it sets a rate from the step.

**Not seen.** A change between `begin` and `finish`, and one to a state that gives other bytes each time. The documents forbid the first.

**Attacked.** Four loops with `t += 1` at the top, by `allreduce` or `begin`, with and without a collective, ended equal after random kills and pauses. **The tester found** the cost wider than it is stated:
a `catch_up()` loop whose `save_state` holds the generator of its batches used to return, and now raises. So does a first worker of that script that is only paused for longer than history lasts.
