# A load untied a script's best state from its optimizer

**Ended:** the sharing is now refused when it arises. See [the design](../../loading-a-scripts-objects.md). What follows is from before that.

**Partly fixed.** A tester's sweep of ordinary `Job` scripts, with a kill or a resume, found it.

**How it showed.** A task called `optimizer.load_state_dict(best["o"])`, with `best` in `state=`. After one of two workers was killed, the job exited with 70. After a resume it had other scores, silently.

**Cause.** PyTorch's load keeps the tensors that it is given, so each later update also changes `best`. Each object was packed alone, so a worker that had loaded the state had two tensors where the others had one. A `state_dict()` that is kept without a copy has the same ties.

**Fix.** The state lists the tensors of a dict, a list or a script's own object that are a module's or an optimizer's too, and a load ties them again (`job/ties.py`). Cloning in the optimizer's load would be shorter, but a second return to `best` would then differ from a plain PyTorch loop's. A checkpoint of 0.2.0 has no such list, and loads untied as before.

**Cost.** Nothing in a step. A save walks the declared objects once more, and the model and optimizers too if those objects hold tensors.

**Test.** `test_a_worker_that_took_a_copy_goes_back_to_its_best_as_the_others_do`.

**Left:** an object whose `state_dict` makes new views, as by `detach()`; xfail: case `views` of `test_an_object_that_makes_new_tensors_is_still_tied`.
