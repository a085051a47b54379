# In a tensor of unequal rows, the return from one small step travels as float32

**Fixed.** A fix caused it.

**Found by.** An independent attempt to break the codec's fixes, which compared the bytes of real rings between versions.

**How it showed.** Row `n` had a size of 1/√`n`, and one step in 40 was 300 times smaller. That took 17 bits a value under `join` and 11.7 under `stale_above`, where 712eff72 had 5.7 and 5.2.

**Cause.** [The fix for tables](a-table-with-a-penalty-goes-to-8-bits.md) forgets the usual size when a few large blocks go away. It asked only whether the sum before the fall lay in a few blocks.
With unequal rows every sum does, so any fall of the whole tensor made the next steps outliers. The drawn patterns that judged that fix have equal rows.

**Fix.** The sum after the fall must also be spread over more than a few blocks. The case has 5.7 and 5.2 bits again.

**Cost.** Old error in a table's large rows can hide that they went away. Seven of 960 drawn patterns changed, all of them tables in use in 60 to 90% of the steps: from 2.8 to 3.7 bits, to 3.5 to 5.3, with the same worst error.
A fixed eighth of the rows that is 100 times larger in 90% of the steps went from 5.8 bits to 9, where 712eff72 had 7.2.

**Test.** `widening::a_small_step_costs_a_tensor_of_unequal_rows_no_more_than_one_of_equal_rows`.
