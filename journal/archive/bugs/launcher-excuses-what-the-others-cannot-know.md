# `ringsum run` exits 0 though a script raised at its end, or a file was spoilt

## How it showed

After a declared result, rank 0 raised in an export of its own. Or it froze as the leader, woke after the job's end, and wrote step 2 over step 4.
It exited 1 each time, and the launcher 0.

## Cause

Since it [goes by the job's verdict](launcher-fails-a-job-that-survived.md), it forgave every worker that had not finished, unless that exited 70.

## Fix

A worker tells the launcher if it may have spoilt a file, and in which round its script raised. Neither is forgiven, unless a step followed the exception.
A script without PyTorch at first told of no exception, which the check of the promises found (seed 42276442). It now tells of any that ends it.

## Test

`test_a_declared_result_excuses_only_the_loss_of_rank_0` and `test_a_numpy_script_that_raises_after_the_last_step_is_not_excused`.

## Cost

A worker that raises after the last step, for whatever reason of its own, gives the launcher its exit code.

## Attack on the last fix

Only read. A forked child tells of nothing, since it has no ring.

## A caught exception

That reader also saw that a script without PyTorch which catches its exception, and calls `sys.exit(1)` before `finish()`, still counted as a lost worker.
It did, and the launcher exited 0. A process that exits now tells the launcher which round it had reached. If that is the job's last, its exit code counts.
Test: `test_nor_is_one_that_catches_its_exception_and_exits_with_an_error`.

It costs the excuse of a worker that exits so for a reason that is not its own, as by `sys.exit(143)` in a handler of SIGTERM after the last step.
`os._exit` runs no handler, and counts as a kill does.

Another read this, and repeated its test on busy cores. A worker that exits in an earlier round is still excused, and with no finisher nobody is.
