# A table with a penalty, looked up in some steps only, travels at 8 bits

**Fixed.** A fix caused it.

**Found by.** An independent attempt to break the codec's fixes.

**How it showed.** The table was 89% of a model, had an L2 term, and was used in 30 to 50% of the steps. Compression was 4.6x, where 0.2.0 had 18.9x.

**Cause.** The rows that were looked up became the table's usual size, by coming often or by coming first. Each step without them was then a fall, which widened the whole table.

**Fix.** Large values in under a sixth of a tensor [stay outliers](../steps-of-unequal-size.md), unless they come in 128 steps in a row. A fall from a few large blocks makes those outliers again.
A table of which a step looks up more than that is still widened.

**Cost.** Drawn tables have 2.6 bits a value under PyTorch, where 0.2.0 had 2.3, and the fix that caused this 6.6. Some have more since [a later fix](unequal-rows-pass-for-a-few-blocks.md).

**Test.** `widening::a_few_large_rows_in_some_steps_do_not_widen_a_table_that_has_a_penalty`.
