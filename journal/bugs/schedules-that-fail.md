# About one schedule in 60,000 ends a healthy worker, or recovers late

**Open** for the schedules that recover late. The others are fixed: [a new member](one-member-outweighs-a-new-one.md) or
[a skipped one](a-skipped-member-is-blamed-for-a-rollback.md) was ended, a worker [panicked](a-member-that-needs-a-copy-sends-a-gradient.md), one
[stayed in an old ring](a-worker-wakes-in-a-collective-of-an-old-ring.md), and one [was outrun](a-ring-of-one-outruns-a-replay.md).

**How it showed.** A sweep at 8290fb4, from seed 8659934592, stopped at its tenth failure, after 370,241 passes. One was
[a wrong name in `members`](a-namesakes-gradient-in-members.md), which is fixed. The other nine had no wrong sum:

| seeds | what happened |
|---|---|
| 8660029257, 8660244304, 8660272135, 8660304833 | A healthy worker was ended for computing other bits. In the second a rollback was under way, and in the others another worker did compute other bits. |
| 8660105098 | In a job that shares no model, one worker stayed in the first ring for good. |
| 8659970607, 8660078784, 8660217859, 8660291997 | No step came within the bound for recovery, after a pause, a one-way split or a hang. [Fixed](late-recoveries.md). |

After that fix, 334,000 fresh schedules of each of the three kinds ran, from seeds 120000000, 4414967296 and 8709934592. Seventeen failed. One was
[a stale gradient](a-stale-gradient-counts-after-an-interrupt.md), and the others were:

| seeds | what happened |
|---|---|
| 120116525, 120219917, 120319569, 4415172800, 4415243543, 8710029769 | A healthy worker was ended for computing other bits. |
| 4415058237 | The job did not heal. |
| 120281246, 4415070888, 4415228356, 8710001115, 8710080799, 8710157374, 8710182832, 8710184965 | No step came within the bound for recovery. [Fixed](late-recoveries.md). |
| 8710104409 | A worker panicked as it loaded a model: "caught up in the middle of an attempt". |

**Cause.** Not known. The simulator's own bounds and excuses have just been made stricter, and may be at fault in some.

**Fix.** None has been tried. `ringsum-sim replay SEED` tells each story.

**Test.** Each of those files names its own.

**Cost.** None.
