# A step that only announced a restart moved the weights

**How it showed.** In the check of the promises, at the end of a stream's epoch, `last_step.members` was empty and every `.grad` zero,
and yet AdamW applied its momentum and decay, alike on all workers.

**Cause.** A restarted worker announces itself as a member of weight 0. `last_step` leaves it out, but the guard that keeps the
optimizer from stepping looked at the ring's own members.

**Fix.** The guard looks at `last_step.members`, once the loader has read the step's notes.

**Test.** `test_a_step_that_only_announces_a_restart_moves_no_weight`.

**Cost.** None.

**Attack.** With one worker and the announcement forced as in the test, no weight moved under AdamW, fused AdamW, SGD with momentum, a
closure or a disabled `GradScaler`, nor with announcements in a row and in the next epoch. Every other step moved them. No real restart was tried.

**The weights still move** in such a step under an enabled `GradScaler`, and with a subclass of AdamW that has its own `step()`. Both are
given the zeros, as in any step without members. `docs/pytorch.md` says so, but the README's known issues do not.
