# A leave that stalls nobody

**The problem.** `leave()` asked for a flush, in which the whole ring sends about 15 steps' bytes. [A hand-over](../handing-over-a-residual.md) has since replaced it.

| option | against |
|---|---|
| flush a sixteenth of the tensors in each step | The leaver goes on relaying, and so gains new errors in those that it has flushed. On paper. |
| only the leaver sends float32 | Its own link still needs about 3.8 s, and all wait for it. On paper. |
| make leavers leaves that own no chunk, and have them send a sixteenth as float32 in each step | It is exact, and fits the idle wire. It needs a plan that knows the leavers, a view change more, and 16 steps. Not built, and the one to try next. |
| leave with no flush, and write the residual off aloud | It loses the leavers' share of about one step's gradient. Built, and left out: a planned leave should lose nothing. |

[The patch](a-leave-with-no-flush.patch), which applies to 37f9aa25, adds `leave(flush=False)`, and has `Job` use it. Its time was not measured; its row `leave-unflushed` of `make returns` would do that.

Its Python tests passed, and of 12,000 simulated schedules that were rich in such leavers, two failed. In a job of one chunk, a leaver could relay the next round
before it had stepped out, and so stayed a step longer. The patch's change to `worker/mod.rs` mends both seeds, and nothing else was run after it.
A leaver that flushes may meet the same race, and would then cause a second flush.
