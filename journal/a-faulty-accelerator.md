# A faulty accelerator

**The problem.** One worker's gradients turned to NaN for good. Every step was refused, every `GradScaler` halved its scale
until it was zero, and the whole job ended with an error that named nobody.

The difficulty is that overflows are normal. A scaler starts too high on purpose, and then all workers overflow for ten or
more steps. A refusal names only the least worker that had a fault, which in those steps is always the same one.

| option | |
|---|---|
| Evict whoever is named in several refusals in a row | Evicts `w0` at the start of every float16 job. |
| Let the refusal say whether its worker was alone | A member that relays a refusal did not look at its own chunk, and two faulty workers would cover for each other. |
| **Count in the votes how many gradients were not finite** | Chosen. A member now encodes its own chunk even when it relays a refusal, which costs no more than a normal step. |

A worker that is among at most half, 7 rounds in a row, asks to be evicted. Each round halves the scale, so a healthy worker
would need gradients 64 times the others' on fresh batches. We chose 7 by that arithmetic, and did not measure it on float16 training.
Where `min_workers` needs the worker it stays, and the error at the end names it.

**The scale must come back.** Eight refusals leave it 256 times lower, and it doubles only every 2,000 steps. Three restarts
of the same machine would flush every small gradient to zero, without a word. An eviction has no fixed place among the outcomes that
callers see, and a worker that replays would restore the scale at another step. So the worker's last act is one more
refusal, which says how many it caused, and every scaler takes that many halvings back.

**Found on the way.** Below about 1e-38, dividing by the scale overflows on the healthy workers too, and the last
refusal blamed one of them. The wrapper now gives up at 1e-30.

`ddp_hook` used to raise on a NaN, which DDP cannot survive. It now hands every rank infinities, as DDP would.
