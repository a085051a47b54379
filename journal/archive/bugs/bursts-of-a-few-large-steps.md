# Bursts of a few large steps spoil the steps between them

**Fixed by [two accounts](../../two-accounts.md), for bursts of any length.** An attempt to break [widening](../widening.md) found it.

**How it showed.** With 6 of every 16 steps 1,000 times larger, under `stale_above=16`, a small step's error had up to 375 times its energy. At a7a2fd91 that was 3.7, though most other patterns were worse there.
Under `join`, some patterns gave 3e5.

**Causes.** At 8 bits a burst's residual is too small to be stale, so a flush put all of it into one small step. And steps that travel as outliers count as no fall, so a tensor could still be narrow when they became usual, and were quantized.

**Fix.** A tensor gets 8 bits as soon as recurring outliers become usual. A widened tensor is flushed only at 100 times the usual residual's energy, and otherwise feeds that back slowly. Under `stale_above`, a block's residual that will prove stale waits from the first small step.

These are 68 patterns of each size, of 1 to 25 high steps in every 4 to 50, with Gaussian gradients on 4 workers. A cell has the patterns with a step whose error is over 10 times its energy, and the worst such error, from step 200.
"Before" already has the widening of slow swings.

| size | `stale_above=16`, before | after | `join`, before | after |
|--:|--:|--:|--:|--:|
| 8 | 4, 16 | 4, 16 | 4, 16 | 4, 16 |
| 40 | 0, 0.9 | 0, 0.4 | 1, 364 | 0, 0.4 |
| 100 | 2, 131 | 0, 4.0 | 1, 2,306 | 0, 0.4 |
| 300 | 41, 126 | 0, 4.1 | 35, 2.1e4 | 0, 1.0 |
| 1,000 | 39, 1,542 | 0, 5.0 | 31, 2.5e5 | 9, 435 |
| 10,000 | 36, 52 | 0, 1.3 | 29, 2.6e7 | 33, 1.8e5 |

The four at size 8 are single steps, 17 or more apart, which are flushed as any lone spike is.

**A second fix.** Under `join` the largest bursts need [more than 8 bits](../../bugs/a-spikes-error-returns-under-join.md#why-some-length-must-stay-open), and four patterns that were clean at a7a2fd91 had come to give 400 to 600.
Bursts of over about 1,000 times now [stay outliers](../steps-of-unequal-size.md), at 33 bits in each large step. For smaller ones, a widened tensor's [feedback is capped](a-rise-in-a-widened-tensor.md).
Also, a fall went unseen if all tensors had just been flushed at 32 bits, so one large step in every four never widened anything.

**Tried.** Never flushing a widened tensor for a fall took that 435 to 12. But noise then outlasted the third step after a spike, which a test forbids.
A flush at 32 bits after such a rise mended neither of the two worst of those four, and took the 28 to 31.

**Cost.** Over these patterns a result has up to 0.9 more bits a value.

**Tests.** `widening::bursts_that_keep_coming_spoil_no_step_between_them`. For the second fix, `widening::bursts_too_large_for_8_bits_spoil_no_step_between_them` and `test_under_join_huge_bursts_spoil_no_step_between_them`.
