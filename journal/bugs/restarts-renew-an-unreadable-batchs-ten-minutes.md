# Restarts renew an unreadable batch's ten minutes

**Fixed.**

**Found by.** A reading of the code at 02a09384.

**How it showed.** Restarted workers began the ten minutes again, so a job whose workers come and go need never name a corrupt file.

**Cause.** Each process kept its own time of the first failure.

**Fix.** The job's state has the seconds, which reports add to, so no clocks are compared. A resume keeps at most five minutes of them.

**Test.** `test_new_processes_do_not_renew_the_ten_minutes_of_an_unreadable_batch`.
