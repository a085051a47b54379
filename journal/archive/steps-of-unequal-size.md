# When a rise becomes a tensor's usual size

[Two accounts](../two-accounts.md) replaced this mechanism. The tag `learned-scales-codec` has its code.

**The problem.** A value far above its tensor's *usual size* travels as an outlier, in float32, and leaves no error. Three bugs came from how that size moved.
It rose for anything that kept coming, which [took a table to 8 bits](bugs/a-table-with-a-penalty-goes-to-8-bits.md) for a few rows, and [quantized bursts](bugs/bursts-of-a-few-large-steps.md) that 8 bits cannot hold.
It fell with one tiny step, so [the return was a rise](bugs/a-dip-costs-16-float32-steps.md).

## The rule

A rise becomes usual only to save bytes. `peak.rs` has the numbers.

- It has used up its allowance: 16 steps in a row, or 128 if it is in under a sixth of the values. A widened tensor under `stale_above` has 4, since its error can wait for the next large step.
- Or it keeps coming, and 8 bits for the whole tensor are both cheaper and enough.

A lone dip of up to 6 steps does not move the usual size. The GPU's kernels are unchanged, and the saved state keeps its length.

## How it was judged

`cargo run --release --example patterns 0 960` draws 960 patterns of 500 steps, on 4 or 16 simulated workers, with sizes of up to 1e5. The same file was built against each version.
A cell has the patterns in which a step from the 200th has an error of over 10 times its energy, and then a result's mean bits a value.

| pattern | of | `join`: a7a2fd91 | 712eff72 | now | `stale_above=16`: a7a2fd91 | 712eff72 | now |
|---|--:|--:|--:|--:|--:|--:|--:|
| periodic bursts | 120 | 49, 5.8 | 11, 7.8 | 2, 7.5 | 25, 4.9 | 0, 7.4 | 0, 7.4 |
| large steps at random | 60 | 50, 8.5 | 28, 10.7 | 2, 11.5 | 20, 6.2 | 0, 10.3 | 0, 10.2 |
| dips of 1 to 5 steps | 60 | 38, 3.5 | 28, 7.6 | 26, 5.7 | 8, 3.0 | 3, 6.7 | 3, 5.9 |
| drawn levels | 60 | 46, 3.4 | 3, 6.8 | 2, 6.8 | 46, 3.0 | 0, 6.5 | 1, 6.5 |
| one or two rises | 60 | 26, 2.6 | 10, 3.2 | 6, 2.9 | 8, 2.5 | 7, 3.1 | 5, 3.2 |
| a table with a penalty | 60 | 43, 4.2 | 17, 7.0 | 0, 2.6 | 16, 2.3 | 0, 6.6 | 0, 2.6 |
| a rise among uneven steps | 60 | 50, 3.5 | 12, 5.2 | 6, 5.1 | 48, 3.5 | 0, 5.2 | 0, 5.2 |

No pattern that passes at a7a2fd91 fails now. Ten are worse than at 712eff72, by 30% in bits or in a failing error:

| patterns | 712eff72 | now | why |
|---|---|---|---|
| Five under `stale_above`, with rises of 14 to 22 steps | 2.5 to 11.5 bits | 3.8 to 16.6 | A rise has 16 exact steps, not 4, [so that less is written off](bugs/residuals-are-written-off.md). |
| One of drawn levels, under `stale_above` | an error of 6 | 14 | Not traced. a7a2fd91 had 456. |
| Two under `join`, with dips of two steps | 1e4 and 1e5, at 9 and 22 bits | a7a2fd91's 3e7 and 2e8, at 4 bits | The second step is a flush, which hides its size. |
| Two under `join`, in which 10 or 20% of the steps are over 2,000 times smaller | 3e3 and 2e4, at 12 bits | 2e6 and 3e4, at 26 bits | Large steps are outliers until 16 come in a row. |

Widening still spends more bits than a7a2fd91 on many patterns that passed there.

## What failed

| tried | result |
|---|---|
| Under `join`, a widened tensor's residual waits for 32 steps, as under PyTorch, and is then flushed | Dips failed in 17 patterns, not 26. But the flush came 33 steps after a spike, where three are promised, and seven patterns had a larger error than at 712eff72 or failed anew. |
| No flush while falls are frequent | A rise among uneven steps failed in 1 pattern, not 7. Not kept: once the falls end, its flush is as late. |
| 16 steps for a rise in a few rows too | Three tables that were used in 80% of the steps had errors of 2e3 to 1e6. |
| 8 bits for no more than 450-fold bursts | Some of 900-fold took 25 bits, where 8 do. |
| 16 steps in a widened tensor under `stale_above` too | Turns of 12 steps, 20-fold apart, took 18.7 bits for 11.8, and gained nothing. |
