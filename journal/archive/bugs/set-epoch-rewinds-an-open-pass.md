# After a fault, a framework's `set_epoch` rewound a pass that was under way

**Fixed.** It was a tester's lead, from [the fix for a reshuffle](a-framework-reshuffles-in-mid-pass.md).

**How it showed.** Under Lightning on three processes, of which one was killed, a sampler's `set_epoch` reset its cursor. The second epoch had 288 samples, of which 80 were distinct, of 120. The job exited 0.

**Cause.** After a fault the framework's epoch begins inside the data's. Setting the epoch back restores the order, but not the place.

**Fix.** The reader then looks one batch ahead. If that is the pass's first batch, it opens the pass again at its place. That job now has 120 distinct samples in each epoch.
It also looks when a new loop goes on with an epoch, since the script or Accelerate may have set that again. That repeated batches with no fault.
To open every such pass again was tried first. It would read a whole stream in each epoch, and spoil a sound pass if a callback has changed the sampler meanwhile.

**Test.** `test_a_frameworks_set_epoch_does_not_rewind_an_epoch_that_a_fault_has_made_late` and
`test_a_loop_that_goes_on_with_an_epoch_may_set_that_epoch_again`, in `tests/pytorch/test_epochs_cut_short.py`.

**Cost.** A seek in each late epoch of such a sampler, and for such a stream a reading up to its place.

**What it cannot see**, by reading. A rewound sampler or stream that begins otherwise each time, and a stream that is just then being read up to its place. Outside Lightning and Trainer
nothing undoes a `set_epoch` with another number, or inside the loop, that the script makes in mid-pass.

**Attacked.** Loops that set the epoch again after every batch or every third trained on each sample once an epoch, with a queue or a stream, with loading processes, and through a kill.
The tests fail on the code before. A stream that fills one tensor again for each batch repeats some samples and misses others, with `lost` at 0, as it did before this fix.
