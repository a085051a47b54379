# Lightning stopped early by comparing one share's score with another's best

**How it showed.** A tester of the clients logged without `sync_dist`, and restarted the worker with the harder samples. The job ended after 5 of 12 epochs while every score improved. A loss for good did the same.

**Cause.** The restart took a donor's `best_score`, and a validation that is cut anew gives each worker other samples. One vote stops all.

**Fix.** Once scores are seen to differ by worker, all keep each share's best and wait, and a joiner is given those. A worker whose share changes, or that takes a copy, goes on from that share's.

**Test.** `test_early_stopping_compares_a_shares_score_only_with_its_own_best` in `tests/pytorch/test_lightning_scores.py`. `restart` and `loss` failed without the fix.

**Cost.** One small gather in each check. Patience starts afresh the first time that a validation is cut for another number of workers, so such a job may stop later. A resume gives all one worker's best, as under DDP.

**Attacked.** The first case now passes. With a patience of 1 on an improving score without `sync_dist`, no kill or pause in training or in a validation stopped the job early. A stop that is due after a fault was not tried.
