# Two stages under one `--launch` mix after a kill, if hosts have arguments of their own

**Open.**

**Found by.** An independent attempt to break the latest fixes.

**Cause.** Any command of a lost host is then admitted.

**Fix.** None has been tried.

**Test.** None yet.
