# A restart waited for a copy that only a leaver could have given

**Fixed:** the job now ends within seconds, and says why.

**How it showed.** Seed 17180376314, `recovery: not healed`, in a ring of two with `min_workers=2`. w0 dies with a round in doubt. Its restart copies the model from before that round, and is admitted by the view that commits it. w1 then calls `leave()`.

**Cause.** That round names w0 for its earlier life's gradient, so the restart may not replay it, and needs a later copy. [A leaver gives none](../../bugs/a-cut-off-leaver-ends-the-job.md). It answered "away", as a member does between two calls.
So the restart waited for the leaver, and the leaver's flush for the restart, until a timeout that a `Job` does not have.

| option | against |
|---|---|
| the leaver gives a copy | Its script may not have applied its last step, and never sees the rounds that it relays. The copy would be wrong in silence. |
| the restart replays the round | The wrappers and the loader take their own name in `step.members` for their own gradient. [That was a bug once](an-earlier-life-in-members.md). |
| replay it, with the name left out | Workers would disagree on a step's members, and so on a `Job`'s batches. |
| **the leaver says that it is leaving** | The job ends, as it does whenever the last model that could go on has died. |

**Fix.** A leaver answers `Leaving`, unless it already holds a snapshot that suits. Any joiner then asks the next member at once.
A joiner raises `RingDead` if the ring waits for it, no absentee may return, and for 3 s every other member is leaving or lacks a model itself. The leaver then finds its ring short, and writes its residual off aloud.

**Test.** The script `a_restart_that_only_a_leaver_could_serve_ends_the_job` failed on 200 seeds of 200, and passes 2,000. The simulator accepts that error only while no living worker has a model to give.
