# Accelerate's resume ignored a new batch size

**Fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** A relaunch with half the batch trained on 64 samples for 48.

**Cause.** The place was a count of batches, without their size.

**Fix.** The size is saved, and the count is scaled. Under Trainer and Lightning, which count steps themselves, the resume warns of other batches.

**Cost.** None.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerate_resumes_at_its_sample_with_another_batch_size`.
