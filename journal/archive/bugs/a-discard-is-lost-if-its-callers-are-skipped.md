# A discard is lost if its callers are skipped

**Fixed.** An independent check on real processes found it. a7a2fd91 has it too.

**How it showed.** Workers took 1.5 s to judge a step, under `straggler_wait=0.3`. Meanwhile a leaver or a restart began the next, which skipped them all. Up to 11 gradients' worth of the discarded step came back.
With a newcomer in a flat ring, one late worker was enough.

**Cause.** A discard travels as a mark in the next step. If no worker that was given the step is on time, nothing has the mark. And a late worker that relays a newcomer's gradient adds its own residual to it, which no later hop can take out.

**Fix.** No round is cut off before a member that is neither leaving nor just admitted has begun it. A newcomer has the attempt made again, [as a restart does](a-discarded-step-returns-through-a-restart.md).

**Cost.** Leavers and joiners that alone are enough for `min_workers` wait for one other member, as they do in a ring that skips nobody.

**No bug.** We suspected that the mark is lost if every worker that was on time restarts, while the others abstain unasked. But a restart needs a new view, in which nobody abstains without a cutoff. `test_a_restart_does_not_go_on_alone_while_the_only_judge_sits_steps_out` passed with no change.

**Tests.** `test_a_leaver_does_not_flush_a_step_that_the_others_have_yet_to_judge`, `test_a_restart_does_not_go_on_alone_from_a_step_that_is_yet_to_be_judged` and `test_a_discard_holds_for_a_late_worker_that_relays_a_newcomers_gradient`.
