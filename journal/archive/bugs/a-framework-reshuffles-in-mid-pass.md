# After a fault, Lightning and Trainer reshuffled a sampler in the middle of its pass

**Fixed.** A tester of the clients found it.

**How it showed.** A sampler cut its batches from `self.order` as it went. After one kill, every later epoch repeated some samples and missed others, with exit 0.

**Cause.** After a fault the data's epoch ends later than the framework's, whose `set_epoch` therefore comes while the old epoch is still being read.

**Fix.** Before it reads on, the loader sets the epoch back, if the framework's has just begun or the sampler shows another than it did. That covers a script's own call too.

**Test.** `test_a_framework_does_not_reshuffle_an_epoch_that_a_fault_has_made_late` in `tests/pytorch/test_place_in_the_data.py`.

**Cost.** One more `set_epoch` in each such epoch. To open the pass again would cost a whole seek in each, so that is not done. [One that `set_epoch` has rewound](set-epoch-rewinds-an-open-pass.md) now is.

**Checked** by another, who read the last fix and ran its test on a busy machine, but tried no new script. That found nothing.
