# Tasks that take long turns are not widened

**Fixed by [two accounts](../../two-accounts.md), from a job's first step on. Widening is gone.** An independent attempt to break [widening](../widening.md) found it. a7a2fd91 has it too.

**How it showed.** Two tasks, 16-fold apart and clipped, took turns of 25 steps. The smaller ended 1.2 to 1.7% above float32's loss. Length buckets that were sorted in pools of 60 steps lost 0.8 to 1.4%.

**Cause.** Widening counted only falls from one step to the next. Feedback hides much of such a fall, one in 50 steps does not outrun the leak, and a gradual one does not count at all.
The flush after each fall then put the whole residual into one small step.

**Fix.** A tensor whose sums have fallen far and come back is widened until 250 steps after its last [swing](../widening.md#slow-swings). Longer turns are not covered.

Nothing is widened for this in a job's first 100 steps, but a fall in them counts if the sums come back later. That cost the gate's three small models under 0.1% of their compression, in 450 steps on 4 workers.
A first fall [cannot be covered](../../bugs/a-spikes-error-returns-under-join.md#why-some-length-must-stay-open): until it comes, the job's sums are those of a steady one, which must keep its 16x.

**Cost.** Such a job gets about 7x. A tensor's commit takes a few more integer operations. The saved state keeps its length.

**Tests.** `widening::after_one_swing_no_step_of_long_turns_or_sorted_batches_gets_much_old_error` and `test_tasks_that_take_long_turns_do_not_get_each_others_error`.
`widening::a_lone_rise_of_any_length_leaves_nothing_wide` guards the bytes.
`test_long_turns_get_none_of_each_others_error_in_a_jobs_second_hundred_steps` has an early fall.
`test_the_first_of_long_turns_leaves_the_second_no_error` is expected to fail. Short runs [lost 0.4 to 0.6%](../checks-of-uneven-training.md) before early falls counted, and were not run again.
