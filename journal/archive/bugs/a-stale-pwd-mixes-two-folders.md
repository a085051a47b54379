# One command in two folders was taken for one job

**Fixed.** A fix caused it.

**Found by.** An independent attempt to break the fixes to the guards and to jobs in a row.

**How it showed.** Under a driver that gave `subprocess.run` a `cwd`, a restart's first fold summed in the second.

**Cause.** The digest took the folder from `PWD`, which only shells set. A test had been changed to set it, which hid that.

**Fix.** The folder is the one in which ringsum was imported, and the test is as it was. A script that moves to a new folder before that import looks like a new command.

**Test.** `test_a_shells_finished_command_does_not_enter_a_later_ones_job`.
