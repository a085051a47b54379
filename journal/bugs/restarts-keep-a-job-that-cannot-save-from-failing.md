# Restarts kept a job that could not save from failing

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** On a read-only disk, with a limit of 20 s and a restart every 5 s, the job was still training after 60 s.

**Cause.** Each process counted the wait by itself, and a copy of the state zeroed it.

**Fix.** The shared ledger counts the wait in hundredths of the limit, each when most members say that it has passed.

**Test.** `test_restarts_in_turn_do_not_keep_a_save_from_becoming_overdue`.
