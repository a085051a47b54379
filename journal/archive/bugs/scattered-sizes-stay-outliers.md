# Steps of widely scattered sizes often travel as float32

**The bytes are fixed by [two accounts](../../two-accounts.md). Under PyTorch such steps still have [debts written off](../../stale-debts.md).** A fix made it worse.

**Found by.** An independent attempt to break the codec's fixes, which trained small models with each version.

**How it showed.** With log-normal sizes of σ = 2 under `stale_above`, a tensor takes 12.6 bits a value, where 712eff72 had 9.5 for the same error.
A mixture of six experts under PyTorch, with one sharp gate for each batch, gave this on 3 workers, in four seeds of 400 steps:

| | 712eff72 | now |
|---|--:|--:|
| bits a value | 7.3 | 9.0 |
| write-offs, in all | 22 | 49 |
| validation loss | 3.963 | 3.974, and higher in each seed |

Length buckets took 12% more bytes, at the same loss. A mixture that routes each word did not change.

**Cause.** The bytes of the log-normal case come from one part of [the rule for the usual size](../steps-of-unequal-size.md): `Peak::was_in_a_few_blocks`, which resets the peak and the strain.
That it also causes the loss is likely, but was not shown.

**Fix.** None is in, since the tests were not run with any. These were tried, the mixture in one seed only. A dash is a run that passed its limit of 50 s on busy cores.

| | log-normal, bits | mixture, bits | write-offs | loss |
|---|--:|--:|--:|--:|
| no change | 12.6 | - | - | - |
| no dips | 12.6 | 9.34 | 9 | 4.0023 |
| cheap outliers keep the strain | 12.6 | 9.23 | 9 | 4.0038 |
| all outliers count as dear | 12.6 | 9.10 | 7 | 4.0041 |
| the same, in widened tensors only | 12.6 | - | - | - |
| a widened tensor's rise is usual at once | 10.9 | - | - | - |
| no `was_in_a_few_blocks` | 9.3 | - | - | - |
| near 712eff72: that, no dips, all dear, 4 steps' allowance | 9.5 | 7.52 | 1 | 3.9901 |

The next thing to try is to skip `was_in_a_few_blocks` where `settings.writes_off()`.

**Test.** `test_steps_of_widely_scattered_sizes_cost_little_more_than_8_bits` is expected to fail, and passes at 712eff72. No test shows the loss or the write-offs.
