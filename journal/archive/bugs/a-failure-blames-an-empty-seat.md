# The agents blame an empty seat for a failure, and name no host

**Fixed.**

**Found by.** An independent attempt to break the launcher's fixes.

**How it showed.** Two hosts failed in turn, and the log said "it lost a worker on ,".

**Cause.** A seat that had fallen free passed for a host that hangs in its start.

**Fix.** Only a seat that has an agent is blamed.

**Test.** `test_a_failure_blames_no_empty_seat`.
