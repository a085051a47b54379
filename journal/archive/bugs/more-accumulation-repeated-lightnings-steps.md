# Lightning repeated steps after a resume with more accumulation

**Fixed.** An attempt to break the frameworks' fixes found it.

**How it showed.** With a quarter of the batch and four times the accumulation, an epoch had 36 samples for 24.

**Cause.** The old count of batches was rounded down by the new accumulation.

**Fix.** The checkpoint has its own.

**Cost.** One number in a checkpoint.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_resumes_at_its_sample_with_smaller_batches_and_more_of_them`.
