# A recovery waits for a slow worker that the quorum does not need

**Open.** No sum is wrong.

**Found by.** `make simulate`, at seed 17179871317, which is of the family with slow trainers.

**How it showed.** Six workers had `min_workers=4`, and two of them were twelve times slower than the rest. A fast one died. The bound allowed 1.78 s for the next step, and there was none by then.

**Cause.** The quorum needed one of the two slow workers. One began its gradient at once. The other finished a stale gradient half a second later, and sent its first tensor before the ring had stopped waiting.
The ring waits for a worker that has begun and is still moving, since all that was sent would otherwise be sent again. By its pace, that gradient would have ended about 0.25 s past the bound.
The simulator excuses only the stale gradient of a worker that the quorum needs.

**Fix.** None was built. The second worker cannot know that it is not needed. The guide now says that the step may wait for any skipped worker. The simulator's check is unchanged, so **`make simulate` fails at that seed**.

**Test.** `cargo run --release -p ringsum-sim replay 17179871317`.
