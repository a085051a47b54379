# A slow confirmation asked ever more workers

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** On a bucket with 12 requests a second, a save of 16 workers made 266 requests and not 95, and held training for 22 s and not 8.

**Cause.** Each deadline asked two more workers to look for every file.

**Fix.** Nobody is late while an asked worker is getting answers, and the wait doubles. See [slow storage](../slow-storage.md).

**Test.** `test_a_confirmation_that_gets_answers_asks_no_more_workers`.
