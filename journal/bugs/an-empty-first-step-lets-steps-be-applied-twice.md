# A late founder replays over later weights if the job's first step had no gradient

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** A script loaded the latest weights after `join`, with no `load_state_dict`, and began with a step without gradients, as a barrier. One of three workers was frozen before that load, and woke when the others had saved. It applied nine steps twice, and its gradients counted from those weights to the end, in silence. It did so in three runs of three. Without the barrier it took a copy, as it should.

**Cause.** `ReplayGuard.takes_a_copy` does not call a step with no members missed, and yet ends its doubt there.

**Fix.** An empty step ends the doubt only if no later step is waiting.

**Cost.** None.

**Test.** `test_a_late_worker_does_not_replay_over_later_weights_if_the_first_step_was_empty`.
