# Lightning's resume undid a curriculum's step

**Fixed.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it showed.** `on_train_epoch_end` raised a sampler's limit. After a resume from that epoch's validation, the limit stayed an epoch behind: 30 steps for 36.

**Cause.** The sampler's counts were put back as the next epoch began, after that hook had run.

**Fix.** They are put back before any hook of an epoch. A count that the script has loaded is left alone.

**Cost.** None.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `ACurriculum`.
