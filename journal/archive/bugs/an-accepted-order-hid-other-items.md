# An accepted size of batch hid other items

**Found by.** A model that tried resumes as an operator would.

**How it showed.** With `data.order` accepted, a job resumed on a wrong folder.

**Cause.** Any accepted name under `data` turned the sample off.

**Fix.** For `Batches`, `data.order` does not.

**Cost.** None.

**Test.** `test_an_accepted_size_of_batch_hides_no_other_items`.
