# A crash after SIGUSR1 ends the launch

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** A script saved on SIGUSR1 and trained on. Its worker was killed 20 s later, and all agents exited with 75.

**Cause.** Any failure within `--grace` of a warning counted as a quit.

**Fix.** A death by another signal does not, nor does a failure of a worker that still stepped 10 s after the warning. Workers touch a file once a second to show that. In lockstep the limit is five minutes, since a wrong verdict there kills a worker that is saving. So a crash in lockstep within that time still ends the launch with 75, and the same command resumes it.

**Cost.** One `utime` a second in each worker.

**Test.** `test_a_worker_has_not_quit_on_a_warning_if_it_was_killed_or_had_gone_on`.
