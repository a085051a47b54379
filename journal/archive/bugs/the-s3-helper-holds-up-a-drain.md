# An object store's helper holds up a drain

**Fixed.**

**Found by.** A trial of the operator's commands.

**How it showed.** A drain waits for the whole grace, if the script had a record in an object store and a `DataLoader`.

**Cause.** The helper ends when its socket closes, and the dead script's loaders held that open.

**Fix.** The launcher kills a stopped script's orphaned loaders.

**Cost.** None.

**Test.** `test_a_helper_whose_pipe_an_orphaned_loader_holds_does_not_hold_the_launcher`.
