# The launcher skips the check of shared memory

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** With 1,200 MiB of `/dev/shm`, `ringsum run` could not start a worker of 1.3e8 values: "No space left on device". One of 1.2e8 filled it, and its `DataLoader` died. The doctor, launched as the guide says, found nothing wrong. Without the launcher, both scripts warned and trained, and the doctor warned.

**Cause.** The launcher puts its folder in `/dev/shm` if 1 GiB is free, and names it in `RINGSUM_STATE_DIR`. The worker and the doctor leave room for loaders, and the worker falls back to its own memory, only if there is no `state_dir`.

**Fix.** The launcher also names that folder in a private variable, and both then keep the default's rule.

**Cost.** A residual that only just fitted now stays in its process, with a warning.

**Test.** `test_a_launched_worker_trains_though_shared_memory_is_short`, `test_the_doctor_leaves_room_for_loaders_in_a_launchers_folder`.
