# Tasks that take long turns are not widened

**Open.** An independent attempt to break [widening](../widening.md) found it. a7a2fd91 has it too.

**How it showed.** Two tasks, 16-fold apart and clipped, took turns of 25 steps. The smaller ended 1.2 to 1.7% above float32's loss.

**Cause.** Feedback hides much of a fall, and one fall in 50 steps does not outrun the leak. The flush after each fall then puts the whole residual into one small step.

**To try.** Let a flush that is large beside its step add pressure that leaks slowly.

**Test.** `test_tasks_that_take_long_turns_do_not_get_each_others_error` is expected to fail.

**Tried and undone.** 6640f415 widened a tensor whose sums swing slowly, and 47f06614 sent a large rise as float32 for 12 more steps. Both helped, and hold their own tests and figures. With them, two tests of workers behind a slow link and one of a returning crowd failed in `tests/lab`. Which commit is to blame, and why, is not known.
