# `ringsum drill` overwrote real checkpoints, and rotated them away

## How it showed

A script that saved beside its configuration had its trained `last.pt` replaced, though every path
was relative. One that found its folder from `__file__` deleted the real checkpoints.

## Cause

The drill made arguments such as `config.yaml` absolute, and nothing stopped a write outside the
scratch folders.

## Fix

Settings are copied into each run's folder. The whole command runs under Landlock, which lets it
change only the scratch folders, devices, shared memory and caches. The probe refuses the same for
Python's own calls, with a clearer error, and also guards what was in those shared places before.
New files are refused too: a drill's checkpoint among real ones would be resumed from.
`RINGSUM_STATE_DIR` is not inherited.

**Open:** native code or another program can still change a file in `/dev/shm` or a cache, and on a
kernel without Landlock any file. A mount namespace would cover both, but many clusters give users
none.

## Test

`tests/drill/test_real_files.py`. Its last test shows what is open.

## Cost

A script that writes to an absolute path, or through a `--link`, now stops the drill. A file that a
configuration includes needs a `--link`.

## Attack

Under the fence, a shell tried to write, truncate, move and remove a real file, to move its folder,
and to reach it through a hard link, a symbolic link, `/proc/self/root` and `/proc/self/fd`. All
were refused. `chmod` is not, since Landlock does not cover it; the contents stay.
