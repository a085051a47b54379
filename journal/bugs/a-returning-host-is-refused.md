# A returning host is refused

**Fixed.** [The launcher's redesign](../stated-reasons.md) had caused it.

**Found by.** An independent attack on that, with real processes.

**How it showed.** A rebooted host is refused if its command has a date or a temporary folder in it.

**Cause.** A host had one command in a launch.

**Fix.** It may return with another if its last agent died without leaving, all hosts' commands differ, and no earlier stage had that name. Otherwise it could be a stage of another command, and is still refused.

**Cost.** None.

**Test.** `test_a_command_that_always_differs_may_return_after_a_reboot_but_not_a_drain`.
