# Exit codes after a warning are misread

**Fixed.**

**Found by.** An independent attempt to break [the agents' new rules](../silence-is-no-proof.md), on real processes, before their release.

**How it showed.** A resize soon after an ignored SIGUSR1 ended the launch with 75. A script that saved on SIGUSR1 and exited with 255 was restarted.

**Cause.** The fix of [a crash after SIGUSR1](a-crash-after-sigusr1-ends-the-launch.md) took every code above 128 for a signal, and any SIGTERM for a quit.

**Fix.** Only real signals' numbers count, and a worker that its own launcher has signalled has not quit.

**Cost.** None.

**Test.** `test_a_resize_soon_after_a_warning_that_was_ignored_does_not_end_the_launch`, `test_a_worker_has_not_quit_on_a_warning_if_it_was_killed_or_had_gone_on`.
