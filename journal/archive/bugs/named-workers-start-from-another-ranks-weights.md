# Named workers start from another rank's weights

**Fixed.** A comparison with stock DDP found it at a7a2fd91.

**How it showed.** With `RINGSUM_NAME` set to host names, rank 0's pretrained weights were replaced by rank 1's random ones. `is_leader` and broadcasts followed the names too.

**Cause.** Only names reached the ring, and it sorted by them.

**Fix.** A worker carries its rank. The first copy, the collectives and the record's first scribe all go by `Peer::seniority`.

**Cost.** Two or three bytes a member in a view. Nothing in a step.

**Test.** `tests/core/test_rank_zero.py`.
