# Notes in a round

`Job` needs what one worker knows to reach all the others, also those that only replay the round.

Notes follow the roll in the one chunk that is held until every member has finished. So they cost no message, the vote covers them, and history has them.
A refused round now keeps that chunk. The alternative was a collective after each step, which takes another pass over the tree and is not replayed. It was not built.

`python -m benchmarks.notes 64`, five rounds each on four cores of a busy machine. It was not run at 1,000 workers.

| all notes of a round | CPU ms a worker, the step included |
|---|--:|
| none | 0.25 to 0.28 |
| 1.8 kB, up to 32 bytes each | 0.28 to 0.31 |
| 1.8 MB | 2.8 to 4.7 |
