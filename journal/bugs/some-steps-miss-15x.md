# Some steps miss 15x

**Open.**

**Found by.** [The gates](../gates-on-the-frozen-bits.md), and the rehearsal.

**How it showed.** Compression was 12.3x in steps that were partly sent again, 11.7x over a short run with one exact save, and under 15x for models of under 1e5 values. LoRA's low matrices get 11.5x.

**Cause.** A repeated attempt and an owed round are bytes that no codec saves. A small model's votes and headers are a fixed cost, and a low matrix's column scales take up to a bit a value.

**Not done.** Fewer bits would pay for these, and accuracy comes first. No fix was tried with this codec.

**Test.** `test_a_matrix_of_four_rows_gets_15x` is expected to fail.
