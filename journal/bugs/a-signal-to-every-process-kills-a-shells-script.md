# SIGTERM to every process kills a script behind a shell before it has saved

**Open.** Found by a tester of the operator's tools.

**How it shows.** `ringsum run -n 4 -- bash train.sh` and all its processes were sent SIGTERM, the launcher first. Scripts were killed in 3 runs of 3. In two, one worker was left, which made no last save and waited out the grace,
since the coordinator had died of the signal too. All save if the launcher alone is signalled, or the shell has `exec`. SIGUSR1 to every process lost the save too.

**Cause.** A shell dies of the signal before the launcher's handler has set its `may_linger`, so `Supervisor._reap` kills its group.

**A fix to try.** If a worker's first process has died of SIGTERM, give the launcher some seconds to hear of it too before the group is killed.

**Test.** `test_a_script_may_save_if_its_shell_has_the_signal_before_the_launcher`, expected to fail.
