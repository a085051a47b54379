# Three failures at b519996, none of them traced

**Open.** They came from 540,000 fresh schedules, and from 53 runs of `tests/promises` with 1,142 faults. They may be three bugs, or faults of the checks.

| where | seed | how it showed |
|---|--:|---|
| the simulator | 8771065668 | "conservation: w2 brought in Crumb(156), which is not owed". A residual may have been delivered twice, or after its write-off. |
| `training` | 575436454 | An epoch missed 60 samples, and `lost` said 24 (P74). [Since traced and fixed](lost-understates.md). |
| `saves`, Accelerate | 575436474 | One worker exited 70, and the other three 0 (P60, P83). No file was lost. |

**Cause and fix.** Not known, and none has been tried. `ringsum-sim replay SEED` tells the first's story. A seed of the other two does not fix its timing.

**Test.** `a_worker_brings_in_no_residual_that_is_not_owed` is expected to fail. A change to the protocol's messages shifts its seed. The other two have none yet.
