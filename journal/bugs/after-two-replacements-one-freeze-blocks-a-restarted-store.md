# After two replacements, one freeze blocked a restarted store

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** Two of five workers had been replaced under new names. One frozen worker then kept the other four from restoring an empty store.

**Cause.** A successor to a lost view needed more acknowledgements for each absentee, even for one whose place had been filled.

**Fix.** It goes by the job's size alone. See [one size](../one-size.md).

**Test.** The script `two_replaced_workers_let_no_freeze_block_an_empty_store`.
