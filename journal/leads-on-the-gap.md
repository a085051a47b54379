# Two leads on the gap, measured and not built

The recognizer loses about 0.8% at 16x, and 1.8% with ten resumes. Before building anything into `Job`, we measured the most that two ideas could gain, by wrapping the benchmark's ring
([leads.py](../benchmarks/accuracy/leads.py)). The recognizer needs 8 core-hours to see half a percent, so we took the small speech model, whose runs take minutes.

`make accuracy STUDY=leads` and `STUDY=widths` give these. Each is the validation loss above float32's, with AdamW, 32 members and six seeds.

| | gap, % |
|---|--:|
| float32 with the holdback's filter | -0.27 ± 0.02 |
| **16x** | -0.08 ± 0.03 |
| 16x, and Adam's second moment has the exact sum's energy | -0.14 ± 0.05 |
| 16x with no holdback | +0.22 ± 0.06 |
| that, and the exact sum's energy | +0.14 ± 0.03 |
| 16x, ten resumes | +0.11 ± 0.04 |
| the same, with a holdback that outlives them | -0.06 ± 0.02 |
| 24x | +0.16 ± 0.03 |
| 10x | -0.02 ± 0.02 |
| 8x | -0.02 ± 0.03 |

## The noise's energy in the second moment

We had hoped that this could replace the holdback, with no delay and nothing to lose in a resume. It cannot: though it is told each tensor's true energy, it gains 0.08 points where the holdback gains 0.30.
So on this model most of the holdback's gain is the filter's own, and not the energy that it restores, as [we had thought](the-holdback.md). The recognizer runs below its best rate, and may gain more.
But that gain is a higher learning rate by another name, which a user can set. Building it means changing the state of the user's optimizer.

## The holdback in the checkpoint

It removes all that resumes cost. But that is 0.02 points for each resume in a run of 1,000 steps, since a resume loses about one step's gradient. We expect far less in a run of weeks, and a pause
already flushes. It would add a third to each checkpoint, in pieces that only their owners hold, so no second member could confirm them. We left it out.

## Widths

More bits than 16x's gain nothing here that six seeds can see. They shrink the filter along with the noise.

Widths from each tensor's sensitivity, and entropy coding, were not tried. Nor was a larger holdback, since [Whisper minds this one](pretrained-recognizers.md#the-first-result).
