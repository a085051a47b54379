# A preemption killed the DataLoader's processes, and so the script before it could save

**Fixed** for `ringsum run`. A tester of operations found it.

**How it showed.** SIGTERM to the launcher. A script with `num_workers=1`, which saves on that signal, died of "DataLoader worker is killed by signal", and wrote nothing.

**Cause.** The launcher signals each worker's whole process group, since a shell may stand in front of the script. PyTorch's loader processes die of a SIGTERM that is not their parent's.

**Fix.** The launcher passes over the processes that PyTorch has named as a loader's. They end with their script. Another launcher that signals them does the same to DDP.

**Test.** `test_a_preemption_spares_a_data_loaders_processes_while_their_script_saves`. The finder's script is OK.

**Cost.** If the script dies of the signal, the launcher waits up to 5 s for those processes to notice.
