# `ringsum drill` overwrote real checkpoints, and rotated them away

**Fixed.**

## How it showed

A script that saved beside its configuration had its trained `last.pt` replaced, though every path
was relative. One that found its folder from `__file__` deleted the real checkpoints. After a first
fix, a shell could still change a file in `/dev/shm` or a cache, and without Landlock any file.

## Cause

The drill made arguments such as `config.yaml` absolute, and nothing stopped a write outside the
scratch folders. Landlock cannot let a library add files to a folder and guard those that are there.

## Fix

Settings are copied into each run's folder, and `RINGSUM_STATE_DIR` is not inherited. New files are
refused too: a drill's checkpoint among real ones would be resumed from. `drill/confinement.py` has
the kernel enforce it, and the probe refuses Python's own calls with a clearer error.

| the machine allows | then |
|---|---|
| a mount namespace | Every mount is read-only but the scratch folder. `/dev/shm` and the caches are overlays, which the workers share and which end with the drill. Landlock is added if it is there. |
| only Landlock, from Linux 6.2 | `/dev/shm` and each cache are read-only if they hold any file. |
| neither | The drill does not begin. |

## Test

`tests/drill/test_real_files.py`, which tries each row.

## Cost

A script that writes to an absolute path, or through a `--link`, stops the drill. A file that a
configuration includes needs a `--link`. What a library downloads during a drill is held in memory,
and not kept. In the last two rows a drill may need `--trust-native-code`, with which the kernel
guards no more than it did before.

## Attack

Under Landlock, a shell tried to write, truncate, move and remove a real file, to move its folder,
and to reach it through a hard link, a symbolic link, `/proc/self/root` and `/proc/self/fd`. All
were refused. `chmod` is refused only in a namespace; the contents stay.

In a namespace, as root and as `nobody`, a shell tried to append to, truncate, `chmod`, `touch`, link, move and
remove files in the project, in a cache and elsewhere. It went through a `--link`, a cache's symbolic and hard
links, and the drill's own `/proc/PID/root` and `cwd`. As root that was repeated with a mount inside the cache,
and one with a space in its name. No file's size, mode or time changed, and terminals and locks still worked.
