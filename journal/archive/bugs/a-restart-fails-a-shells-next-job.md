# A restart fails a shell's next job

**Fixed.**

**Found by.** A trial of the operator's commands.

**How it showed.** After a restart in a shell's first `Job`, its second is refused for its new folder.

**Cause.** Only a process's own memory said that the restart was in an earlier job.

**Fix.** [The launcher says it](a-drain-fails-the-next-stage.md).

**Cost.** None.

**Test.** `test_a_restart_in_a_shells_first_command_lets_its_second_begin`.
