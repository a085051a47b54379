# A lone leaver with a damaged residual took empty steps until the store answered

**Fixed.**

**How it showed.** One rough simulated schedule in about 100,000 never ended, and took all memory.

**Cause.** A leaver stays until a view announces its loss, and meanwhile relayed steps. Alone in its ring, it committed them
as fast as it could.

**Fix.** Once its flush has counted, it stops the ring and waits for that view. The simulator fails a run of 50,000 rounds.

**Test.** The script `a_lone_leaver_with_a_loss_takes_no_empty_steps`.

**Cost.** None: to leave stops the ring in any case.
