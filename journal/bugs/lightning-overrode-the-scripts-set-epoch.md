# Lightning overrode the script's `set_epoch`

**Partly fixed.** A review of the frameworks' fixes, with runs of real jobs, found it.

**How it showed.** A script gave each reloaded stream `current_epoch // 2`, and trained on other data than under DDP.

**Cause.** The fix that [tells a stream its epoch](lightning-no-longer-told-a-stream-its-epoch.md) cannot tell the script's number from its own, if that is 0 or the last epoch's, or if the stream does not show it.

**Fix.** With `reload_dataloaders_every_n_epochs`, nothing is told that DDP would not tell. Without it, such a number is still overwritten if it is given before `on_train_epoch_start`. `test_lightning_keeps_a_number_that_a_stream_is_given_as_the_epoch_before_ends` is expected to fail.

**Cost.** A script that reloads must call its stream's `set_epoch`, as in 0.2.0.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_keeps_the_number_that_the_script_gives_its_stream`.
