# The gates, on the frozen bits

**The problem.** [The first studies](studies-on-the-frozen-bits.md) left Whisper's gap unexplained, two checks of 15x failing, and both gates unrun. All of that needs over 110 core-hours, and we had about 22.

## The plan

This was committed before any run had begun. Runs are of 16fe9bce, run once, and are all reported. Seeds go in rising order, so where the time ends does not depend on a result.

| order | study | seeds | core-hours |
|--:|---|---|--:|
| 1 | Whisper: the default, `shrink=0` and `early_steps=0`, then whatever those suggest | 1 to 4 | 7 |
| 2 | Whisper: the one setting that those pick, and the default | 106 to 110, then 101 to 105 | 5 |
| 3 | `make whisper`, traced | its own | 1 |
| 4 | `make drawn-steps` | draws from 2,000 | 3 |
| 5 | the recognizer's gate, in whole rows: the first, ten resumes, ten flushes, ScaledAdam, and the two long ones | 101 and up, then 201 | 6 |
| 6 | `make recipe-gate` | its own | what is left |
| 7 | `make accuracy`, the three rows with 8 workers | its own | what is left |

**Added after seed 1**, where `early_steps=0` closed Whisper's gap and `shrink=0` did not. On the gate's text that cost 0.2%, and `early_steps=30` cost nothing.
So 30 is the one candidate for a new default. It runs on Whisper's seeds 1 to 3, and on all 14 tasks of `make job-accuracy` with their seeds 401 to 405.
It becomes the default if it helps Whisper on those seeds, and no task gets worse by over two standard errors and 0.1%. Whisper's seeds 101 to 110 then confirm it, whatever they give.

**Added once two seeds of those tasks showed that 30 costs text about 0.15%.** Their other seeds still run, and so does the confirmation, of a setting for fine-tunes.
A whole row of the recognizer's gate no longer fits beside that, so it stops at the three seeds that have begun. The rest goes to the rows of `make accuracy` with 8 workers: text, speech, and then SGD.
