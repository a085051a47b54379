# SIGUSR1 to `ringsum run` killed every worker, with no save

**Fixed** for the launcher. **Given up** for forked children, which hear the signal too. **Open** for a bash with `trap ... EXIT`, which still dies of it. A tester suspected it from reading.

**How it showed.** The launcher died of the signal, which is Slurm's usual warning of a time limit. Its janitor then killed the workers.

**Cause.** It handled only the signals that ask for an end.

**Fix.** It passes SIGUSR1 and SIGUSR2 on to those of the workers' processes that handle them, other than a DataLoader's. The janitor ignores both.

**Test.** `test_a_schedulers_warning_reaches_the_script_that_handles_it_and_kills_nothing`.

**Cost.** A script that has no handler, or has yet to set it, hears nothing, and goes on. The signal does not stop restarts.

**Attacked.** A script behind a plain shell heard SIGUSR1 and went on. **A shell with `trap ... EXIT` died of it, and its worker with it**, since bash then catches every fatal signal.
The children of a forked `multiprocessing.Pool` inherit the handler and run it too, with the state as of the fork.

**The script now outlives such a shell.** If the worker's first process has died of a warning that it was sent, the worker lasts a while longer:
`test_a_warned_script_may_save_though_its_shell_has_an_exit_trap`, which failed without that. At first it lasted until its whole group had ended, as after a SIGTERM.

**Attacked again. The tester found a new hang.** A script with a `multiprocessing.Manager`, and no shell, that saved and then raised the signal again was never reaped or restarted.
Nor was one whose bash had an EXIT trap and a helper in the background. Both were restarted before. The three new tests ended as marked in six runs each on a crowded core.

That is fixed. The wait is now only for the processes that were warned, and are no forks of their parents: `test_a_helper_that_was_not_warned_does_not_hold_the_launcher`.

**That fix had a new fault.** Another tester put a Python program with no handler between that shell and the script. The script was taken for a helper, and killed while it saved.
That is fixed: a process counts as a fork only if its parent was warned too (`test_a_warned_script_may_save_though_another_python_program_runs_it`). No attack on that change is recorded.

**Open.** The shell still dies, and the worker ends with 138 (`test_a_warning_does_not_kill_a_shell_that_has_an_exit_trap`, expected to fail). A shell with `trap ... USR1` as well catches the same signals, and must be sent it.

**Such a shell behind another** had its script killed, since the first process had not itself died of the signal. That is fixed: the same wait follows if a bash behind it was warned, and it exits with 128 plus that signal's number
(`test_a_warned_script_may_save_though_that_shell_is_behind_another`). By reasoning, a helper that catches the signal and never ends then holds the worker, as it does with one shell.
**Given up** if the outer shell exits with another code (`test_so_it_may_if_the_outer_shell_drops_the_exit_code`, expected to fail). By reasoning, that looks like a script which has ended and left a helper, and a wait there would hang healthy jobs.

**Given up: forked children** (`test_a_forked_child_does_not_run_the_scripts_handler_of_a_warning`). The attempt passed over processes that have forked and made no `exec`, and that test passed.
But a script that trains in a forked child, and sets its handler there, then heard nothing, and would make no last save. It was undone.

Another tester read the wait for a script that another Python program runs, and reran its case, as a subprocess and as a fork. Both saved. No new case was run.

**A tester of the saves** warned two workers behind two shells, with an exit trap, with `wait`, and with a forked helper. All saved and ended, and at d4c1f8f none saved.
A helper of the outer shell with `trap : USR1` then held the launcher, after the save, until that was sent SIGTERM. At d4c1f8f that job ended at once, with no save, which is worse, so the fix stays.
That is **open**: `test_a_helper_that_handles_the_warning_does_not_hold_the_launcher` is expected to fail.
