# Trainer ended early after a change of accumulation

**Partly fixed.**

**Found by.** A test of the fixes to the frameworks, on real processes.

**How it showed.** A resume with other `gradient_accumulation_steps` ended at step 14 of 24, with code 0. So it does at 02a09384.

**Cause.** [The limits were worked out again](trainer-ends-early-after-a-resume-on-fewer-workers.md) only if the workers or the batch had changed.

**Fix.** The checkpoint has the steps of an epoch, and any change of them counts.

**Cost.** A checkpoint of 0.3.0 lacks that number, so a first resume from one still ends early after such a change. Once, one that 0.3.0 had saved after a change of size did too. Neither has a test.

**Test.** `test_trainer_ends_at_its_limit_after_a_change_of_accumulation`
