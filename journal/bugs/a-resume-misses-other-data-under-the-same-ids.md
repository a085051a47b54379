# A resume misses other data under the same ids

**Open.**

**Found by.** A reading of the journal of 0.3.0.

**How it shows.** A resume with another `collate`, or other files under the same `ids=`, trains on in silence.

**Cause.** Data that declares its ids [is not sampled](../comparing-data.md).

**Fix.** None was tried.

**Test.** `test_a_resume_notices_other_data_under_the_same_ids` is expected to fail.
