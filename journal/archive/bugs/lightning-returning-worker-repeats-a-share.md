# A Lightning worker that returned during a validation added another's share to the script's sums

**How it showed.** A tester of the clients paused a worker just before a validation. The script's `all_reduce` counted 90 samples of 60. Exit 0.

**Cause.** Such a worker reads the first one's share, to make as many calls. Only our own gathers left it out.

**Fix.** It calls `note_repeat()`, as under Accelerate and Fabric. So does a newcomer beyond the first workers, which also reads another's share.

**Test.** `test_a_worker_that_returns_during_a_validation_adds_nothing_to_its_sums` in `tests/pytorch/test_lightning_scores.py`. It failed without the fix. The newcomer has no test.

**Cost.** That worker is in no sum or gather until the next step begins.

**Attacked.** The first case now passes. A pause of rank 0 in a validation, or in the step before one, gave exact scores on all workers, and in the `test()` that followed. A newcomer was not tried.
