# After a restart, Lightning averaged one logged value with another

**How it showed.** A tester of the clients logged a name only from the second epoch on, and killed a worker. `val_loss` was then 11.0 where it is 1.5, and the wrong checkpoint was kept. Exit 0.

**Cause.** Lightning reduces at an epoch's end in the order in which that process first logged the names, and all our reductions were of one kind.

**Fix.** `lightning_logs.py`. When an epoch's batches end, the workers gather the names that are due, and take one order. One that lacks a name adds an empty value. What the hooks log after
that is in this epoch's order, and each call bears its name. Sorting, or one gather of all the values, would not do: rank 0's progress bar reduces some before the hooks, and the other ranks after them.

**Test.** `test_a_restart_reduces_each_logged_value_with_its_own_kind` in `tests/pytorch/test_lightning_scores.py`. It failed without the fix.

**Cost.** One small gather for each epoch and evaluation loader that has values to reduce. Hooks that log different names on different workers raise. As before, so does a restart that has missed every batch that logs such a value.

**The other frameworks.** By reading, Trainer and SpeechBrain reduce fixed values in a fixed order. **Fabric's is open:** `all_reduce` of a dict pairs by position, and a restart's dict can have another order. That was
reproduced (`test_fabric_reduces_a_restarts_dict_by_its_keys`, expected to fail). The strategy is given one tensor at a time, so a fix must wrap `Fabric.all_reduce` and `all_gather`. None has been tried. By reading, Accelerate's `reduce` of a dict is the same.
