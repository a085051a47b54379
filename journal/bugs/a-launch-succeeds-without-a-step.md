# A launch succeeds without a step

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** One host's `python train.py | tee log` failed at its start, with code 0. The agents killed the ranks that waited for it, and all exited with 0.

**Cause.** A worker that was dismissed from a rendezvous always counted as a restart that had come too late.

**Fix.** It is excused only if its generation has had a ring. The launch fails with 1, and names the host, as under `-n`.

**Cost.** None.

**Test.** `test_a_launch_fails_if_one_command_exits_with_0_and_so_no_ring_forms`.
