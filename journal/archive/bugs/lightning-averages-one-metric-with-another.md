# After a restart, Lightning averaged one logged value with another

**Fixed**, and **given up** for a script's own loop over a dict.

**How it showed.** A tester of the clients logged a name only from the second epoch on, and killed a worker. `val_loss` was then 11.0 where it is 1.5, and the wrong checkpoint was kept. Exit 0.

**Cause.** Lightning reduces at an epoch's end in the order in which that process first logged the names, and all our reductions were of one kind.

**Fix.** `lightning_logs.py`. When an epoch's batches end, the workers gather the names that are due, and take one order. One that lacks a name adds an empty value. What the hooks log after
that is in this epoch's order, and each call for a tensor bears its name. Sorting, or one gather of all the values, would not do: rank 0's progress bar reduces some before the hooks, and the other ranks after them.

**Test.** `test_a_restart_reduces_each_logged_value_with_its_own_kind` in `tests/pytorch/test_lightning_scores.py`. It failed without the fix.

**Cost.** One small gather for each epoch and evaluation loader that has values to reduce. Hooks that log tensors of different names on different workers raise. As before, so does a restart that has missed every batch that logs such a value.

**The other frameworks.** By reading, Trainer and SpeechBrain reduce fixed values in a fixed order. Fabric's `all_reduce` of a dict paired by position, and its developer reproduced the bug there. `keyed.py` now sorts the keys for that, for Fabric's `all_gather` and for Accelerate's `reduce`, and
a worker with another number of keys raises (`test_fabric_reduces_a_restarts_dict_by_its_keys`). **Given up:** a script's own loop over such a dict makes calls of one kind from one line, and no key ever reaches ringsum
(`test_a_scripts_own_loop_over_a_restarts_dict_pairs_its_values`).

**Attacked.** The first case now passes. So did one job with MetricCollections, two validation loaders, a progress bar and names that only some batches log, under two kills and two pauses, one in each run.
**The fix broke a script that has no fault:** if `on_train_epoch_end` computes a TorchMetric that is also logged, rank 0 raises `CallMismatch`. Its progress bar's call bears the logged name, and the others' does not.
Now only a tensor's calls bear its name (`test_a_hook_may_compute_a_metric_that_a_progress_bar_also_computes`). So TorchMetrics that the hooks at an epoch's end log in different orders do not raise.
The attack also found [an older bug](lightning-unreduced-mean-is-nan-after-a-restart.md).

**Attacked.** Of the pairing by key, under Accelerate: dicts in two orders, an empty one and a `ModelOutput` come out right. **The tester found** that sorting by `repr` mixes a dict whose keys are objects,
since that holds their addresses. It needs no fault, and was right before. A `UserDict`, a dict in a named tuple, and as many keys with other names are still paired by position.
Only names, numbers and enums are now sorted (`tests/pytorch/test_keyed.py`). The wrapper also hid Fabric's calls from the check of a restart's lines, and has been renamed. Both of the tester's scripts are OK.

**Other holders are fixed.** Any mapping is now sorted, also inside a named tuple or a dataclass: `test_names_are_sorted_whatever_holds_them` failed in all four cases without that.
One that is no `dict` is made anew from its type, as the frameworks do. As many keys with other names are still paired by position, as under DDP.

**Attacked again.** Under Fabric, a `UserDict`, `BatchEncoding`, `ChainMap`, named tuples and dataclasses come out right in two orders. **The tester found** that a named tuple with a loss and a dict of texts
raised `CallMismatch` if the workers had other numbers of texts, though no call is made for those. It was right before.
That is fixed: texts no longer count. Test: `test_workers_may_have_other_numbers_of_texts_beside_what_is_reduced`.

Another tester read that change, ran nothing against it, and found nothing.
