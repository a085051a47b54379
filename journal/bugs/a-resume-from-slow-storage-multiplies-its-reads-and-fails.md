# A resume from slow storage multiplied its reads, and failed

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** A bucket sent the checkpoint in 295 s. All eight workers failed as overdue at 900 s, when it had sent three checkpoints' worth. By reading, a worker that joined during a resume also failed after 100 s on one file.

**Cause.** Each deadline without a whole file gave every file one more reader, and each change of the crew moved the reads.

**Fix.** Only idle members read more, and a file keeps its reader. A joiner waits as long as the others. See [slow storage](../slow-storage.md).

**Test.** `test_a_slow_resume_reads_no_more_than_a_few_files_twice`, `test_workers_that_come_and_go_move_no_other_reads_of_a_slow_resume`, `test_a_worker_that_joins_a_resume_waits_for_slow_storage`.
