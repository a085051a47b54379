# A restart that began with a collective was not told that the job had finished

**Fixed.** It still [waits out `join_timeout`](../../bugs/a-restart-waits-for-a-finished-job.md).

**How it showed.** In the differential test, no restart that came after a job's end was told why it could not join. It read only
"could not join job 'default-set-up': only 1 of 5 workers have arrived".

**Cause.** Only the job's own rendezvous knew. A script that calls `init_process_group` waits in that of the set-up's small ring.

**Fix.** While it waits there, the worker reads the note of the job's last run. It logs once that this has finished without it, and says so in its error.

**Test.** `test_a_restart_that_begins_with_a_collective_is_told_so_too`.

**Cost.** Two more reads of the store every 2 s, for each worker that waits for the others in its set-up.

**Attack.** A new job under the old name logs the same on a worker that the last run lacked, if that one waits 2 s for the others. It is only a warning,
which says "if this is its restart", and the job starts as usual.
