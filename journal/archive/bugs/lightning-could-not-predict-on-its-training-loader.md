# Lightning could not predict on its training loader

**Fixed.** A review of the frameworks' fixes, with runs of real jobs, found it.

**How it showed.** `trainer.predict(model, trainer.train_dataloader)` raised after the fit.

**Cause.** That loader had become a proxy, and Lightning rebuilds a loader from its type and attributes.

**Fix.** The script's loaders are put back as the fit ends. A later save still has their marks.

**Cost.** None.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_predicts_on_its_training_loader_and_keeps_its_place_after_a_fit`.
