# A restart whose first load is the job's rollback lists no write-off

**Fixed.** Found by the last check of the promises (P33), three times in two runs of `sum`, with workers and store as separate processes. It passes once the restart has counted in a step.

**How it shows.** A NumPy restart catches up, and all workers roll back to a checkpoint before its first gradient. The others list a write-off for `"*"` and log it. The restart lists none, and logs that the job overrides the checkpoint.
Its weights were the job's in those runs, and in eight small jobs in threads, whether it loaded before the other worker or after.

**Cause.** Such a load [is taken for its set-up's](a-restarts-load-calls-the-states-methods.md), and ignored, as documented. `load_state_dict` returns before the `restore` that lists the write-off. So it did at d4c1f8f.

**Fix.** It is listed with the next round, [whose epoch shows the rollback](../../waits-in-vain.md#smaller-ones).

**Test.** `test_a_restart_whose_first_load_is_a_rollback_lists_its_write_off`.
