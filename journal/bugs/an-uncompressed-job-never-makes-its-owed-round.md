# An uncompressed job never made its owed round

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** With `bits=32`, the guide's example of a checkpoint trained for ever, and never saved.

**Cause.** `request_owed_round()` did nothing where no tensor is compressed.

**Fix.** It always asks. The round leaves no owed sum there. The wrappers, which need none, do not ask.

**Test.** `test_a_job_without_compression_makes_the_owed_round_that_it_is_asked_for`.
