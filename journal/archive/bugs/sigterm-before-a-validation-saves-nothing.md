# Under Lightning, SIGTERM just before a validation saves nothing

**Fixed.** A SIGTERM to one rank and its loaders' processes, in an epoch's last batch, found it.

**How it showed.** With `persistent_workers`, the ranks exited 1 with `CallMismatch`, and `save_on_exception` wrote nothing.

**Cause.** The step's validation comes before the pause, and the signal had killed that loader's processes.

**Fix.** A validation's loader whose processes are dead starts new ones. A signal that kills them during the validation still fails it, as under DDP.

**Cost.** The new processes' seed takes one draw from the loader's generator.

**Test.** `test_ranks_that_stop_together_save_their_last_whole_update`, case `SIGTERM`.
