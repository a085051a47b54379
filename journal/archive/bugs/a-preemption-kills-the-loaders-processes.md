# A preemption killed the DataLoader's processes, and so the script before it could save

**Fixed** for `ringsum run`. A tester of operations found it.

**How it showed.** SIGTERM to the launcher. A script with `num_workers=1`, which saves on that signal, died of "DataLoader worker is killed by signal", and wrote nothing.

**Cause.** The launcher signals each worker's whole process group, since a shell may stand in front of the script. PyTorch's loader processes die of a SIGTERM that is not their parent's.

**Fix.** The launcher passes over the processes that PyTorch has named as a loader's. They end with their script. Another launcher that signals them does the same to DDP.

**Test.** `test_a_preemption_spares_a_data_loaders_processes_while_their_script_saves`. The finder's script is OK.

**A tester of this fix found** that the launcher then waited out its whole grace for a loader whose script had died, and whose pipe was full. It no longer waits for loaders
(`test_a_data_loader_that_outlives_its_script_does_not_hold_the_launcher`).
A loader's own children, such as a decoder, are still signalled.
