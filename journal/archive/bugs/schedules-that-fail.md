# About one schedule in 60,000 ended a healthy worker, or recovered late

**Fixed.** Recovery [came late](late-recoveries.md), [a new member](one-member-outweighs-a-new-one.md) or
[a skipped one](a-skipped-member-is-blamed-for-a-rollback.md) was ended, a worker [panicked](a-member-that-needs-a-copy-sends-a-gradient.md), one
[stayed in an old ring](a-worker-wakes-in-a-collective-of-an-old-ring.md), and one [was outrun](a-ring-of-one-outruns-a-replay.md).

**How it showed.** A sweep at 8290fb4, from seed 8659934592, stopped at its tenth failure, after 370,241 passes. One was
[a wrong name in `members`](a-namesakes-gradient-in-members.md), which is fixed. The other nine had no wrong sum:

| seeds | what happened |
|---|---|
| 8660029257, 8660244304, 8660272135, 8660304833 | A healthy worker was ended for computing other bits. In the second a rollback was under way, and in the others another worker did compute other bits. |
| 8660105098 | In a job that shares no model, one worker stayed in the first ring for good. |
| 8659970607, 8660078784, 8660217859, 8660291997 | No step came within the bound for recovery, after a pause, a one-way split or a hang. |

After the fix to `members`, 334,000 fresh schedules of each of the three kinds ran, from seeds 120000000, 4414967296 and 8709934592. Seventeen failed. One was
[a stale gradient](a-stale-gradient-counts-after-an-interrupt.md), and the others were:

| seeds | what happened |
|---|---|
| 120116525, 120219917, 120319569, 4415172800, 4415243543, 8710029769 | A healthy worker was ended for computing other bits. |
| 4415058237 | The job did not heal. |
| 120281246, 4415070888, 4415228356, 8710001115, 8710080799, 8710157374, 8710182832, 8710184965 | No step came within the bound for recovery. |
| 8710104409 | A worker panicked as it loaded a model: "caught up in the middle of an attempt". |

**Cause, fix, test and cost.** Each of the files above has its own. In five of the late recoveries, the simulator's bound was at fault.

**With all the fixes together**, 82,000 fresh schedules of each of the three kinds ran, from seeds 210000000, 4510000000 and 8810000000, and none failed.
The old rate would have given about four. A rate of up to 12 in a million could have gone unseen, so `make simulate` may yet find more.

Five other seeds fail at 6a7cdcf and pass now: 150024153 after a one-way split, 8750045305 after a hang, and 4350005019, 4350022772 and 4350024857
after an outage of the store. A change to the messages shifts a seed's story, so that alone proves little.
