# A restart deletes the saves of a job that is named by `job=`

**Open.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes if `RINGSUM_JOB` gives the name.

**How it shows.** Rank 0 clears its folder, and then calls `join(..., job="fold-1")`. It is killed after the save of the result, and restarted by a launcher other than `ringsum run`.
Its set-up deletes that save, and all exit 0 (P8, P59). The coordinator and the rank are in the environment, which is all that the documents ask.

**Cause.** Before `join`, the keeper knows only the name that the environment gives. The store holds no such run, so after 6 s the deletion goes ahead.

**A fix to try.** Have `join` leave the job's real name in the store, under the environment's.

**Test.** `test_a_restart_deletes_no_save_of_a_job_that_is_named_by_an_argument`, expected to fail.
