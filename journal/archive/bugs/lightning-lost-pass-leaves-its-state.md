# A Lightning evaluation that lost a worker left its state behind

**Fixed in part**, for TorchMetrics and for weights that a hook swaps. **Given up** for all else that a lost pass leaves, after the attempt below.

**How it showed.** A tester of the clients killed one worker in a pass. An EMA's weights stayed in the model, and training went on from them. `test()` counted 100 samples of 60. A partial score stayed the module's best. All exited 0.

**Cause.** The lost pass was ended as a sanity check, and the script's hooks were trusted to clear everything. Under DDP a sanity check comes only before training, and is one from start to end.

**Fix, in part.** `lightning_undoing.py`. The hooks still run, since only they can clear what we cannot see. Then the states of TorchMetrics are put back as they were after the hooks for the start.
If the weights that such a hook put in are still there, it starts the next pass as a sanity check. So a pair of hooks that ignores sanity checks sees one start and one end. No hook gets an extra call.

**Tried and undone.** The first fix put back all attributes of the module, callbacks and schedulers, and called the hooks for the end again if the weights had not come back.
A tester found four scripts that stood a kill in a validation before that fix, and did not after it. An attribute describes weights, files or large arrays, which cannot be put back with it.

- A hook puts an average in and notes so, and a training hook takes it out, as with a schedule-free optimizer. The note is taken back and the weights are not, so training goes on from wrong weights. Exit 0.
- A callback sums the weights at each validation. Its count is taken back, and a sum of over 2^16 values is not, so the average was 144 for 108. Exit 0.
- A hook at the start fills a frozen copy of the weights. The hook at the end is called twice, and every worker raises on its empty list.
- A hook deletes its last best file. Rank 0 raises in the repeated pass.

**Rejected, by reasoning.** Reading the lost share in the same pass gives the workers uneven parts, which an `all_gather` of their outputs cannot stand. Skipping the hooks leaves a library's totals uncleared.
Ignoring `save_checkpoint` in a lost pass leaves no file if the hook then deletes the older one. Raising if the weights differ after a lost pass ends the job of the first script above, which is right.

**Tests.** In `tests/pytorch/test_lightning_scores.py`: `test_a_lost_validation_leaves_no_average_in_place_of_the_weights`, `test_a_lost_pass_adds_nothing_to_a_torchmetric_that_no_hook_clears` and
`test_a_lost_validation_sets_no_best_in_a_torchmetric`. `test_a_lost_validation_leaves_a_hooks_attributes_true_to_what_they_describe` has the four scripts above.

**Cost.** Each evaluation copies TorchMetrics' states, and takes two checksums of the weights for each hook that the script has for its start. It was not timed.
By reasoning, a TorchMetric that is divided by a plain count, where no hook clears either, now lacks the lost samples that the count has.

**Still open.** All else that a lost pass leaves: a plain total that no hook clears, and a best score, a scheduler's step or a file from a hook that does not look at `sanity_checking`.
`test_a_lost_pass_adds_nothing_to_totals_that_no_hook_clears`, `test_a_lost_validation_sets_no_best_and_no_rate_of_the_modules` and `test_a_lost_validations_hook_writes_no_file_by_a_partial_score` are expected to fail.

**Attacked again, with a kill in a validation.** A `MetricCollection` is taken back. These were right under the first fix, and were not under the second:

- Two hooks change the weights in turn. The first is run again, and training goes on from wrong weights. Exit 0.
- A hook exchanges the model and a frozen average by their attributes. It does so twice, and the next step raises.
- One hook both swaps the weights and clears a plain total. It is skipped in the repeat, so 100 samples of 60 are counted. Exit 0.
- A `MinMaxMetric` keeps the partial score, since its extremes are not among its states. Exit 0.

Under both fixes, a TorchMetric in a plain dict ends the job once a worker is gone, by `WorkerMissing` where that was looked at.

The first, second and fourth are fixed, as the tester proposed: weights are known by their names too, each result is noted for every hook that is in so far, and a `MinMaxMetric`'s extremes are taken back.
Test: `test_a_lost_validation_leaves_nothing_of_other_hooks_behind`.

**Given up: the third.** One hook cannot be half run. To run it again kept the average for the trained weights, which is worse than a wrong score.
`test_a_lost_pass_adds_nothing_to_a_total_whose_hook_also_swaps_weights` is expected to fail.

**Attacked again.** The three mended cases held. But two callbacks of one class share a name, so the second started even a first pass as a sanity check. If each swapped weights, the trained ones were lost,
with no fault and exit 0. That dated from the first pairing.

That is fixed: the calls of one name are numbered. Test: `test_two_callbacks_of_one_class_both_put_the_trained_weights_back`. Another tester read that change, ran nothing against it, and found nothing.
