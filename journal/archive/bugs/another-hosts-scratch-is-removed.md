# A launcher removed another host's residuals

**Found by.** Reading the launcher's code.

**How it showed.** In a test only: the folder of a launcher on another host went, since its lock looked free.

**Cause.** Hosts may share a `TMPDIR` but not its locks.

**Fix.** The claim names its host, and only that host removes it.

**Cost.** Folders that 0.2.0 left outside `/dev/shm` stay.

**Test.** `test_another_hosts_folder_stays_though_its_lock_looks_free`.
