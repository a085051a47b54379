# A second command of one `--launch` succeeds without running

**Fixed.** A reading of the sbatch script suspected it, and a test showed it at a7a2fd91.

**How it showed.** Its agents printed that the job had succeeded, and exited with 0.

**Cause.** Both commands had the allocation's `RINGSUM_LAUNCH`, and an ended launch was known by that alone.

**Fix.** An ended launch settles only the command that it ran.

**Cost.** None.

**Test.** `test_a_host_that_repeats_an_ended_launch_takes_no_seat_in_the_next[one-one-0]`, in `tests/launch/test_launches_in_a_row.py`.
