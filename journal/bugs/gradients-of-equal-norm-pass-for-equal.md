# Gradients of equal norm pass for equal

**Open.**

**Found by.** A reading of the journal of 0.3.0.

**How it shows.** Each `"tp"` process applies a replicated parameter to its own heads, and their first gradients' norms agree within 0.2%. The job is not refused, and trains that parameter on one process's share of the gradient.

**Cause.** The check compares only norms, and only once. See [the design](../meshes.md).

**Fix.** None was tried. A few random projections would tell such gradients apart.

**Test.** `test_a_replicated_parameters_different_gradients_of_one_norm_are_noticed` is expected to fail. It mirrors two heads, so that the norms are equal.
