# A sparse table's first steps passed for a rise

**Fixed.** Three fault tests on full links found it. 47f06614 caused it, and no release has it.

**How it showed.** Behind a slow link each step from the fifth took 56 s, and a healthy worker was evicted. On full links, a crowd that had been cut off did not catch up.

**Cause.** A tensor that has had no sum is judged by a sample of its own values. A sparse table's sample is zeros, so all its values are outliers for four steps.
That commit took this for a large rise, and sent the whole table, a quarter of the model, as float32 for 12 steps. The [widening of slow swings](long-turns-are-not-widened.md) was undone with it, and had no part in this.

**Fix.** Only a tensor that has a usual size can [rise](../../bugs/a-spikes-error-returns-under-join.md).

**Cost.** None. Why so slow a step got a worker evicted was not traced here, and a requested flush sends more still.

**Tests.** `outliers::a_sparse_tables_first_steps_are_no_rise`, and those three, unchanged.
