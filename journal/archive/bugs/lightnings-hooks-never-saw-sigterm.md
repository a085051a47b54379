# Lightning's hooks never saw `received_sigterm`

**Fixed.** A review of the frameworks' fixes, with runs of real jobs, found it.

**How it showed.** A script that saves in `on_train_batch_end` if `trainer.received_sigterm` exited 143 with nothing saved.

**Cause.** The fix of [half an update](lightnings-sigterm-saved-half-an-update.md) set that flag only as it raised.

**Fix.** The workers agree after the update, before that hook, and again after a validation. Inside a validation a worker sees its own signal at once. Lightning's own raises are held back until the step and its validation have ended. A script that answers with `should_stop` in that hook still exits 143. Hooks that come before the update, and `training_step`, see the worker's own signal, as under DDP.

**Cost.** One more all-reduce of two numbers in each validation. A signal that comes in `on_train_batch_end`, with no validation after it, is answered a step later.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_shows_sigterm_to_every_workers_hooks`, case `lightning_shows_sigterm_to_the_training_step_in_which_it_comes` and case `lightning_shows_sigterm_in_a_validation_and_ends_after_it`.
