# A copy that was given in step 0 went through the script's set-up twice

**Fixed.**

**How it showed.** A developer found it by reading, beside [another fix](a-collective-waits-for-a-founder-with-no-model.md). A NumPy script doubles its weights
after `join`. A worker that restarted before step 0 had committed was given weights that were doubled already, and doubled them again. It trained on other weights
than the rest, with no word. So would a first worker that had missed the first model.

**Cause.** `Ring` watches a state of arrays for such changes only if the worker has `joined_late`, which takes a committed step.

**Fix.** It watches any that came from a donor, and not as the first model. PyTorch's wrapper did so already. As in later steps, a state that is
given by callbacks is not watched.

**Test.** `test_a_copy_in_step_0_does_not_go_through_the_scripts_set_up_twice`.

**Cost.** Such a worker hashes its state twice. If its script has changed that, it fetches it again, and `allreduce` raises `StaleGradient`, as after any later restart.
