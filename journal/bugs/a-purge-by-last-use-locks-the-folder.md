# A purge by last use locked the folder

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** After a purge of files that had not been read for 30 days, launches and `export` were refused: "entry 14 is missing".

**Cause.** The log's end was sought by bisection from its lowest entry, which stopped at a hole.

**Fix.** The search starts at the highest listed entry. Each entry says all that the folder holds, so holes below the newest checkpoint's entry do no harm. A rollback no longer fills them.

**Cost.** Each worker lists the log once more at a launch. A restored backup with such a hole now resumes, where it used to ask for a rollback to that same step.

**Test.** `test_holes_before_the_newest_checkpoints_entry_do_no_harm`, `test_every_reader_finds_every_save_that_was_reported`.
