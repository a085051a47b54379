# A signal hangs an agent

**Fixed.**

**Found by.** A trial of real agents under random faults.

**How it showed.** After SIGTERM on a busy host, an agent neither signalled its workers nor exited.

**Cause.** In CPython 3.11.7, `SimpleQueue.get` waits for ever if a signal's handler returns after the timeout. No other timed call of it is in the package.

**Fix.** The launcher polls an eventfd.

**Cost.** None.

**Test.** `test_a_launchers_wait_ends_though_a_signals_handler_has_outlasted_it`.
