# A returning host is refused

**Ended since.** A host that has rebooted [may have another command](../../a-name-serves-one-job.md), unless an earlier stage had the launch's name. The account below is of the time before.

**Open.** [The launcher's redesign](../../stated-reasons.md) had caused it.

**Found by.** An independent attack on that, with real processes.

**How it showed.** A rebooted host is refused if its command has a date or a temporary folder in it.

**Cause.** A host had one command in a launch.

**Fix.** None. To admit another command of a lost host [mixed two stages](a-next-stage-enters-the-last.md), which is worse, and was undone. Nothing tells the two cases apart. The refusal says to let the script make such names.

**Cost.** None.

**Test.** `test_a_host_may_return_after_a_reboot_with_another_date_in_its_command` is expected to fail.
