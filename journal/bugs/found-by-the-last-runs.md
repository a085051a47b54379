# Three failures at b519996

**Open.** They came from 540,000 fresh schedules, and from 53 runs of `tests/promises` with 1,142 faults. They may be three bugs, or faults of the checks.

| where | seed | how it showed |
|---|--:|---|
| the simulator | 8771065668 | "conservation: w2 brought in Crumb(156), which is not owed". [Traced since, to the checker](the-ledger-takes-word-of-damage-for-a-write-off.md). |
| `training` | 575436454 | An epoch missed 60 samples, and `lost` said 24 (P74). |
| `saves`, Accelerate | 575436474 | One worker exited 70, and the other three 0 (P60, P83). No file was lost. |

**Cause and fix.** Of the other two, not known, and none has been tried. A seed of theirs does not fix its timing.

**Test.** The other two have none yet.
