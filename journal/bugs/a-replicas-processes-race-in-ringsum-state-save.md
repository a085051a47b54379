# A replica's processes raced in `ringsum_state.save`

**Fixed.**

**Found by.** A black-box check of the frameworks at 02a09384.

**How it showed.** The first save ended the job with `FileNotFoundError`.

**Cause.** The draft was named after the worker, whose name a replica's processes share.

**Fix.** Each process has its own draft.

**Cost.** None.

**Test.** `test_in_a_replica`, case `all_processes_may_save_ringsum_state_at_once`
