# A survivors' checkpoint went though `keep` covered it

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** With `keep=3`, the first save after a resume from a survivors' save deleted that one. A fork of it lost its starting point likewise.

**Cause.** Thinning had an exception for such checkpoints, which no guide mentioned.

**Fix.** The exception is gone, and the save has its own ordinal. The claim that adopts one thins the others, so launches that never reach an ordinary save do not fill the disk.

**Test.** `test_an_adopted_save_is_kept_as_any_other`, `test_launches_that_only_survivors_save_keep_no_more_than_keep`.
