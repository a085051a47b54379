# Accuracy on the frozen bits

**The problem.** The codec's bits are [frozen](freezing-the-format.md), and most of our evidence on accuracy was of earlier builds. All of it would take over 110 core-hours to repeat, and we had 19.

## The plan

This was committed before any compressed run had ended. Every run is of ee6adfe1, runs once, and is reported. Within a study, seeds go in rising order, so where the time ends does not depend on a result.

| order | study | seeds | core-hours for all | given |
|--:|---|---|--:|--:|
| 1 | `make pretrained STUDY=whisper-buckets`, at the best of four rates for float32 on seed 1 | 101 to 105, then 106 to 110 | 4 | 7, with the search for a cause |
| 2 | `make whisper` | its own | 0.5 | 0.5 |
| 3 | `make job-accuracy`, at float32's best rate | 401 to 405 | 2 | 2 |
| 4 | the same at 0.7 of that rate, for the five tasks that 366eaa30 has run so | 201 to 205, which are that build's | 0.8 | 0.8 |
| 5 | the ways to deal batches, on a CTC recognizer | 201 to 205 | 1 | 1 |
| 6 | `make drawn-steps` | draws from 1,000 | 3 | 3 |
| 7 | `make accuracy`, seed by seed over all rows | 101 and up | 50 | 3 |
| 8 | `make accuracy STUDY=recognizer`, the same | 101 and up, then 201 | 45 | what is left |
| 9 | the gap by size, with simulated members | 101 and up | | 1 |

Seeds below 100 are for tuning and for finding causes.

**Added after four seeds of the first study**, which gave +0.27%. On seed 1, the training loss at 16x is that of float32 at about 0.82 of the rate, and float32's curve gives +0.27% there.
If that is the cause, 16x at 1.2 times the rate should end level with float32 at its best. Seeds 101 to 105 test that.
To pay for that, seeds 106 to 110 were dropped, with no result seen. So was all of `make accuracy` after three runs, once a run on 256 members had cost 25 core-minutes.
At 0.7 of the rate the speech tasks take seeds 401 to 405 for both builds, since this machine's float32 does not repeat the older runs' loss. On text it does.
