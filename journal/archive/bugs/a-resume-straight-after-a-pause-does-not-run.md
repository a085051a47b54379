# A resume straight after a pause does not run

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** `ringsum pause` returned, the same command was started on other hosts, and it exited with 75.

**Cause.** The roster ends at least 3 s after the checkpoint, and the newcomers had become its spares.

**Fix.** An agent belongs to a launch only if it has seen that gathering or running. `pause` returns once the roster knows of the pause.

**Cost.** `pause` takes a fraction of a second longer, and at most 30 s.

**Test.** `test_the_same_command_resumes_a_job_as_soon_as_pause_has_returned`, in `tests/launch/test_launches_in_a_row.py`.
