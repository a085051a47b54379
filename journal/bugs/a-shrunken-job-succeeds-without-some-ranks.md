# A shrunken job succeeds without some ranks

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** After `resize 2` of three hosts, 8 of 12 files were decoded after the `Job`, and the launch succeeded.

**Cause.** The resize removed the last seat, so nobody missed rank 2, though `WORLD_SIZE` was still 3.

**Fix.** Seats are freed, and never removed. The script then runs again at the new size, which uses up no restart.

**Cost.** One more start of the script, at a shrunken job's end.

**Test.** `test_a_shrunken_job_runs_what_follows_it_on_every_rank_at_no_cost_in_restarts`.
