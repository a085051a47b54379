# A replica's processes each judged the job's end alone

**How it showed.** A second process's `close()` failed a job that had saved (`replica_close_fails_saved_job`). And the
first vouched for a result while the second was stopped before its write, and the launcher then waited for ever
(`replica_frozen_at_end_hangs`).

**Cause.** Each process had its own claim. At exit the first went on alone, which also ended its watch over the others.

**Fix.** Their words are merged into one. At exit the first waits for the others' scripts to end, and goes on watching
them. So that they never wait for it in turn, it tells them how many collectives it has made, and one that begins
another exits. The first reproducer was run with `model.save(..., is_result=True)`, which a job that loses rank 0 now
needs, and the second with `group=WORLD`.

**Test.** `a_job_fails_if_a_process_of_its_leader_never_ends` and
`a_first_process_that_exits_keeps_no_other_waiting_in_gloo` in `tests/pytorch/test_replica_habits.py`;
`a_restart_finds_no_unfinished_save_and_all_its_processes_end_well` in `tests/pytorch/test_replica_saves.py`.

**Cost.** None.

**Attack.** At the end, one process exited with 3, was killed with and without a last `model.save`, or came 8 s late; all or only the first called `close()`; the leader alone evaluated.
Nothing hung. The kill with no save failed every replica, and the exit with 3 failed its own.
