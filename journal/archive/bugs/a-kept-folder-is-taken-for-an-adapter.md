# Trainer took a kept folder for an adapter

**Found by.** A comparison with the stock frameworks.

**How it showed.** Every restart of a PEFT model with a named adapter died of a `KeyError`.

**Cause.** Trainer loads each subfolder of a checkpoint that holds an adapter's weights.

**Fix.** A subfolder that a merge keeps lies one level further down.

**Cost.** None.

**Test.** `test_a_subfolder_that_a_merge_keeps_does_not_look_like_another_adapter`.
