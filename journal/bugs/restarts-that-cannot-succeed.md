# Two kinds of script could never restart a worker

**Fixed** for a numbered series of checkpoints, and for a Gloo group. **Open** for other paths.

## How it showed

`rotated_checkpoint_bars_every_restart`, `restart_can_never_return` and `gloo_restart_hangs`.

## Cause

A restarted worker is given the path that set-up first broadcast, which may have been rotated away. And it cannot join a Gloo or
NCCL group, so it waited for ever.

## Fix

An early error was rejected for both. It would end, at their first resume, jobs that keep every checkpoint, and refuse every script that
leaves `init_process_group("gloo")` in and never calls that group.

The source of a broadcast notes which of its objects are the latest of a series of checkpoints. If such a path is gone, a restart is given the
latest of now (`rotation.py`), and the job's copy overrides it as it does any other.

The first workers publish that their default group is foreign. A restart's `init_process_group` then makes a stand-in (`foreign.py`), which
passes barriers and raises in any other call, with the line to change. NCCL has not been run.

Left: a path inside a dict or a list, and names whose numbers do not rise. Left to try: keep a hard link to the file while the job runs.

## Test

`test_a_worker_restarts_though_the_checkpoint_that_was_broadcast_is_gone` and `test_a_worker_restarts_in_a_script_whose_default_group_is_gloo`.
Expected to fail: `test_a_checkpoint_that_is_named_by_its_loss_has_a_successor`.

## Cost

A broadcast of objects carries one more part. A worker that makes a Gloo group asks the store first. A script that broadcasts the latest of
another running job's checkpoints, as a teacher, gets a later one on a restart if the first is gone, with only a warning.
