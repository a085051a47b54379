# Three failures of the runs at aeb562a

All three have been traced, and each has a file of its own.

| where | seed | how it showed |
|---|--:|---|
| the simulator | 8771065668 | ["Conservation: w2 brought in Crumb(156), which is not owed"](the-ledger-takes-word-of-damage-for-a-write-off.md), which was the checker's error |
| `training` | 575436454 | [An epoch missed 60 samples, and `lost` said 24](lost-understates.md) |
| `saves`, Accelerate | 575436474 | [One worker exited 70, and the other three 0](a-late-worker-says-that-a-saved-model-is-lost.md) |
