# The doctor counts the memory of one replica, where a host has several

**Fixed.**

**Found by.** An independent attempt to break the launcher's fixes.

**How it showed.** Under `--group replica --per-host N`, it took each host to have one worker.

**Cause.** In a replica, `LOCAL_WORLD_SIZE` counts only that replica's processes.

**Fix.** The launcher states a host's workers in a variable of its own.

**Test.** `test_all_of_a_hosts_replicas_are_counted`.
