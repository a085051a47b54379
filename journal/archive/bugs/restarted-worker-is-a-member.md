# A restarted worker was listed in a step in which it only announced itself

**How it showed.** A metric that was added only for `last_step.members` had a batch that was not trained on.

**Cause.** To send its note, the worker joins the sum with a weight of 0.

**Fix.** `model.last_step` lists such a worker under `skipped`.

**Test.** `test_a_worker_that_only_says_that_it_has_restarted_is_no_member`, in `tests/pytorch/test_right_data.py`.

**Cost.** None.

**Attack.** Read, and no way round it was found. No variant was run for it alone, only random scripts under random
faults.
