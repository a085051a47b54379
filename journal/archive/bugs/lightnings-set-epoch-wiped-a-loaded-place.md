# Under Lightning, ringsum's `set_epoch` wiped a place that the script had loaded

**Fixed.** An attempt to break the frameworks' fixes found it.

**How it showed.** A sampler's `set_epoch` reshuffles and rewinds it. The resumed epoch had 36 distinct samples of 48.

**Cause.** ringsum repeated the script's call on a resume, and made its own before the script's.

**Fix.** It repeats nothing if the script saves state. It tells an epoch after `on_train_epoch_start`, once, and not if DDP or 0.2.0 began that epoch.

**Cost.** With that hook, ringsum does not tell the first epoch.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `ASamplerThatSetEpochRewinds`.
