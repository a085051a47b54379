# A loader process was forked while the log held a lock

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** `log=` and the dataset both called `tqdm.write`, and three workers stood still.

**Cause.** The log's thread ran the script's function during the fork.

**Fix.** A fork waits for the record under way, unless that has hung.

**Cost.** Each fork may wait for one record.

**Test.** `test_no_loader_process_is_forked_while_the_log_holds_a_lock`.
