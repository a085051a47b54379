# Lightning's reopened epoch skipped its start

**Fixed.** An attempt to break the frameworks' fixes found it.

**How it showed.** After a stop and a resume, a layer that `on_train_epoch_start` puts in eval mode trained on.

**Cause.** The resume [opened the stopped epoch again](../../bugs/lightnings-time-limit-dropped-an-epochs-rest.md), and Lightning runs no such hook inside an epoch.

**Fix.** With that hook, or a callback that changes the training by epochs, the default begins the next epoch.

**Cost.** Those scripts lose the stopped epoch's rest, as under DDP, with a warning.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_runs_an_epochs_start_after_a_stop`.
