# Lightning's resumed epoch forgot the factor of `GradientAccumulationScheduler`

**Fixed.** A tester's sweep of Lightning's options found it.

**How it showed.** After a resume inside an epoch, the optimizer stepped after every batch until that epoch's end, silently. DDP's resume differs from its unbroken run too.

**Cause.** That callback sets the factor in `on_train_epoch_start`, which a resumed epoch does not run.

**Fix.** A resume calls that one callback's hook, unless `resume_in_epoch=False`. Putting back the saved factor would override a launch that has changed it. A factor that a script's own hook sets is the script's state to save, as under DDP.

**Cost.** None.

**Test.** `test_a_script_ends_alike_from_each_of_its_checkpoints`, case `lightning_with_scheduled_accumulation`.
