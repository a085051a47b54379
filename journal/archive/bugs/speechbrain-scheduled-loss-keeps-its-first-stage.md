# A restarted SpeechBrain worker stays in the first stage of a `ScheduledLoss`

**Fixed.** A tester of the clients found it, with real processes.

**How it showed.** The loss was a recoverable, and went from MSE to L1 after 5 steps. A worker that restarted at step 10 had MSE to the end, its gradients counted, and all exited 0.
That took a schedule that is a tuple. With a list, as YAML gives, all raise `Unsupported` at the first step, with no fault.

**Cause.** `_is_scheduler` takes any class of SpeechBrain's module of schedulers for one, so its own hooks are not used. `_Recipe` copies its numbers, lists and tensors.
Those include `next_switch` and not `current_loss_fn`, so the switch never comes. A list of losses cannot be packed.

**Fix.** `_Recipe` leaves the schedule itself out, and after a load has the loss find the stage that ends at the job's `next_switch`. That also covers a loss that is only in `hparams`.

**Test.** `test_a_restart_has_the_jobs_stage_of_speechbrains_scheduled_loss`. The tester's three workers now all end on L1.

**Reviewed** by a tester of the fix, against SpeechBrain's `find_next_switch`, who found nothing and ran only that test.
