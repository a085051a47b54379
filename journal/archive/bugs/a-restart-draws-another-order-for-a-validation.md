# Under Fabric and Lightning, validations repeated samples after a restart

**Fixed**, but for a sampler under Fabric that has a generator of its own. A tester of the clients found it.

**How it showed.** After one kill and restart, with all three workers there, every later validation had 45 to 50 distinct samples of 60. It took `shuffle=True`
under Fabric, or a `SubsetRandomSampler`. Nothing said so (P86).

**Cause.** Each worker cuts its part from an order that it draws itself. A restart sets back Fabric's count of passes, which is the sampler's epoch, and PyTorch's generator.

**Fix.** Lightning's workers cut the first one's list, as [Trainer's do](trainer-evaluates-other-samples-after-restart.md). Fabric's can make no such call, since a script may look at
a batch on one worker alone. So there an evaluation's epoch is the job's step, and a sampler that has drawn from PyTorch's generator draws again, seeded by that.
One that keeps another generator is among the script's own variables, which a restart lacks. Seed it in `set_epoch`.

**Test.** The cases `fabric_validates_in_a_random_order_after_a_restart` and `lightning_evaluates_in_a_random_order_after_a_restart` in `test_lightning_faults.py`.
The tester's three jobs now have 60 of 60 in every epoch.

**Cost.** Under Fabric a shuffled evaluation has another order than under DDP, with no fault too. Under Lightning a sampler of the script's own costs a broadcast of its
indices in each pass, and `predict()` draws from it once more.

**Attack.** Three healthy Lightning workers had all 60 samples of a `SubsetRandomSampler` in each validation and in `predict`: with persistent loader processes, and with
rank 0 alone looking at a batch before or after a validation. Fabric's part was only read, and its test run.
