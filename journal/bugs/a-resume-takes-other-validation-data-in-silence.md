# A resume took other validation data in silence

**Fixed.**

**Found by.** A black-box check of `Job` at 02a09384.

**How it showed.** The validation set grew between launches. "best" stayed at a far worse model, since its old count of errors was never beaten.

**Cause.** Only the training data was recorded.

**Fix.** The state has a digest of each evaluation's declared data, by name. A change is refused until `RINGSUM_ACCEPT=data.NAME`.

**Cost.** A checkpoint of 0.3.0 has no such digest, so its first resume cannot compare.

**Test.** `test_a_resume_refuses_other_data_for_an_evaluation_until_that_is_accepted`
