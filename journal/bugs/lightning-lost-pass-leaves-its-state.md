# A Lightning evaluation that lost a worker left its state behind

**How it showed.** A tester of the clients killed one worker in a pass. An EMA's weights stayed in the model, and training went on from them. `test()` counted 100 samples of 60. A partial score stayed the module's best. All exited 0.

**Cause.** The lost pass was ended as a sanity check, and the script's hooks were trusted to clear everything. Under DDP a sanity check comes only before training, and is one from start to end.

**Fix.** `lightning_undoing.py`. The hooks still run, since only they can clear what we cannot see. Then the attributes of the module, the callbacks and the schedulers are put back as they were before the pass.
If the hooks at the start changed the weights, and those at the end did not, the latter are called as for a real end, one by one until the weights change.

**Rejected, by reasoning.** Reading the lost share in the same pass gives the workers uneven parts, which an `all_gather` of their outputs cannot stand. Skipping the hooks leaves a library's totals uncleared.
Ignoring `save_checkpoint` in a lost pass leaves no file if the hook then deletes the older one.

**Tests.** `test_a_lost_validation_leaves_no_average_in_place_of_the_weights`, `test_a_lost_pass_adds_nothing_to_totals_that_no_hook_clears` and `test_a_lost_validation_sets_no_best_and_no_rate_of_the_modules`
in `tests/pytorch/test_lightning_scores.py`. Each failed without the fix.

**Cost.** Each evaluation copies containers, TorchMetrics' states and up to 2^24 values of small arrays, and takes one checksum of the weights if the script has a hook for its start. It was not timed.
A hook that deleted its last best file in a lost pass has that path in its attribute again, and may raise when it next deletes it.

**Still open.** What a hook does to files in a lost pass, and a total in a global or a library's object that no hook clears. `test_a_lost_validations_hook_writes_no_file_by_a_partial_score` is expected to fail.

**Attacked.** The three first cases now pass, and so does `EMAWeightAveraging`. **Four scripts that stood a kill in a validation before the fix did not after it:**

- A hook puts an average in and notes so, and a training hook takes it out, as with a schedule-free optimizer. The note is taken back and the weights are not, so training goes on from wrong weights. Exit 0.
- A callback sums the weights at each validation. Its count is taken back, and a sum of over 2^16 values is not, so the average was 144 for 108. Exit 0.
- A hook at the start fills a frozen copy of the weights. The hook at the end is called twice, and every worker raises on its empty list.
- A hook deletes its last best file. Rank 0 raises in the repeated pass, as the cost above foresaw.
