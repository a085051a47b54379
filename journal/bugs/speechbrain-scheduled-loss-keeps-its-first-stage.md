# A restarted SpeechBrain worker stays in the first stage of a `ScheduledLoss`

**Open.** A tester of the clients found it, with real processes.

**How it showed.** The loss was a recoverable, and went from MSE to L1 after 5 steps. A worker that restarted at step 10 had MSE to the end, its gradients counted, and all exited 0.
That took a schedule that is a tuple. With a list, as YAML gives, all raise `Unsupported` at the first step, with no fault.

**Cause.** `_is_scheduler` takes any class of SpeechBrain's module of schedulers for one, so its own hooks are not used. `_Recipe` copies its numbers, lists and tensors.
Those include `next_switch` and not `current_loss_fn`, so the switch never comes. A list of losses cannot be packed.

**Fix.** None was tried. Copy it by `_ByItsHooks`, whose load finds the stage, and leave it out of `_Recipe`.

**Test.** `test_a_restart_has_the_jobs_stage_of_speechbrains_scheduled_loss`, in `tests/pytorch/test_loop_idioms.py`, is expected to fail.
