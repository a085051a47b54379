# Two stages under one `--launch` mix after a kill, if hosts have arguments of their own

**Fixed.**

**Found by.** An independent attempt to break the latest fixes.

**How it showed.** A host's agent was killed. Its next command took its seat in the stage that still ran.

**Cause.** [A fix for commands with a date in them](a-returning-host-is-refused.md) admitted any command of a lost host.

**Fix.** That fix is undone. A host has one command in a launch.

**Cost.** That refusal is back.

**Test.** `test_a_hosts_next_stage_takes_no_seat_in_the_one_that_it_was_killed_or_drained_in`.
