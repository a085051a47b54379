# With the store down, a dropped residual is listed late

**Fixed.** A check on real processes saw one that was never listed, with the store frozen until the job ended.

**Cause.** A member that drops part of its own residual logs that at once. But only a new view puts it in everyone's `write_offs`, and a view needs the store.
A ring that closes first lists it as it closes, so a script that looks before that misses it.

**Fix.** Every member learns of the drop from the step's result, and lists it as that step commits. It then passes over the view's entry for it.
A first fix listed it early only if the store was down, and again once that was back. An independent check on real processes showed that with a healthy store, a flush that dropped a part still gave an `exact` checkpoint with nothing listed.

**Cost.** The view's entry now names the step that dropped the part, and no longer the view's own first step, so that workers that were away list the same.

**Test.** `test_a_dropped_residual_is_listed_once_and_before_a_checkpoint_is_exact`. `test_a_late_workers_dropped_residual_is_listed_though_the_store_is_down` looks before and after `close()`.
