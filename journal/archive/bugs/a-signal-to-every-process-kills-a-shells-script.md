# SIGTERM to every process kills a script behind a shell before it has saved

**Fixed.** Found by a tester of the operator's tools.

**How it shows.** `ringsum run -n 4 -- bash train.sh` and all its processes were sent SIGTERM, the launcher first. Scripts were killed in 3 runs of 3. In two, one worker was left, which made no last save and waited out the grace,
since the coordinator had died of the signal too. All save if the launcher alone is signalled, or the shell has `exec`. SIGUSR1 to every process lost the save too.

**Cause.** A shell dies of the signal before the launcher's handler has set its `may_linger`, so `Supervisor._reap` kills its group.

**Fix.** If a worker's first process has died of SIGTERM and others of its group live, the launcher has 5 s to hear of a signal too before they are killed. So a worker whose shell alone is sent SIGTERM ends up to 5 s later.
So it is with SIGUSR1 and SIGUSR2, after which the launcher waits for the programs that handle them. That worker then counts as failed, since its shell has died.

**Test.** `test_a_script_may_save_if_its_shell_has_the_signal_before_the_launcher`, `test_so_it_may_if_every_process_is_warned`, and `test_a_worker_whose_shell_alone_has_the_signal_is_ended_and_restarted` for the bound.

**SIGUSR1 attacked** by a tester of the fix, with two workers behind bash and a save of 6 s, against d4c1f8fa. Whether the launcher had it first or 1 s late, and with a `sleep` in the background, the save was lost before and is now made.
With the launcher alone warned, both save and exit 0. **Open:** if a helper in the background handles that signal and never ends, the script saves, but the launcher then waits until it is stopped. Before, it killed both, and lost the save,
so the fix stays. `test_a_helper_that_handles_that_warning_does_not_keep_its_worker` is expected to fail.

**Attacked.** A tester of the saves sent SIGTERM to every process, and 0.5 s later to the launcher. Both workers saved, behind one shell and behind two, and neither did at d4c1f8f. A shell with `trap 'kill 0' EXIT` and a helper that ignores the signal ended 5 s later than before.

**Open**, as at d4c1f8f, if the inner of two shells has the signal first, and the outer exits with 143 before it has its own. No fix was tried: `test_a_script_may_save_if_an_inner_shell_has_the_signal_first` is expected to fail.
