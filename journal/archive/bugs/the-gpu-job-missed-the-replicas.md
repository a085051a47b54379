# `make gpu` never ran the test of a `Job` on replicas

**Fixed.**

**Found by.** A listing of the tests that it selects.

**Cause.** It selects by the word "cuda", which that test's name lacked.

**Fix.** The test is renamed.

**Test.** `test_replicas_train_and_resume_on_cuda`, which has yet to meet a GPU.
