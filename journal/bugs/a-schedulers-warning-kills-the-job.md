# SIGUSR1 to `ringsum run` killed every worker, with no save

**Fixed.** A tester suspected it from reading.

**How it showed.** The launcher died of the signal, which is Slurm's usual warning of a time limit. Its janitor then killed the workers.

**Cause.** It handled only the signals that ask for an end.

**Fix.** It passes SIGUSR1 and SIGUSR2 on to those of the workers' processes that handle them, other than a DataLoader's. The janitor ignores both.

**Test.** `test_a_schedulers_warning_reaches_the_script_that_handles_it_and_kills_nothing`.

**Cost.** A script that has no handler, or has yet to set it, hears nothing, and goes on. The signal does not stop restarts.

**Attacked.** A script behind a plain shell heard SIGUSR1 and went on. **A shell with `trap ... EXIT` still dies of it, and its worker with it**, since bash then catches every fatal signal.
The children of a forked `multiprocessing.Pool` inherit the handler and run it too, with the state as of the fork.
