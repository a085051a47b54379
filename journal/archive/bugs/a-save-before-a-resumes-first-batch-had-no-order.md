# Lightning's save before a resume's first batch had no order

**Fixed.** A review of the frameworks' fixes, with runs of real jobs, found it.

**How it showed.** A resume ran the validation that was due, and that saved. After a second kill, the epoch had 35 of its 48 samples, with no warning.

**Cause.** No pass had been trained on yet, so the mark was a bare count.

**Fix.** Until then, a save keeps the mark that was loaded.

**Cost.** None.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_keeps_the_order_in_a_save_before_a_resumes_first_batch`.
