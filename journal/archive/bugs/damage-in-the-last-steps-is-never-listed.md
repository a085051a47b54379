# Damage in a job's last steps was never listed

**Fixed.** An attack on [another fix](a-damaged-residual-goes-unannounced.md) saw it once. No sum was wrong.

**How it showed.** `flipped_residual_bit` had right sums and no write-off. Six copies at once on two cores did so in 12 of 52 jobs. In each, the owner had logged
the damage, and the 80 steps that were left took 50 to 60 ms.

**Cause.** Only a view announced damage, and a member that has just read the store waits 100 ms before it asks again. If the job ended first, as it always does after
its last step, the others said nothing. The close then removed the files that would have told the next run.

**Fix.** A worker that closes logs and lists the damage that it knows of, and that no view has announced.

**Test.** `test_damage_that_no_view_has_announced_is_listed_at_the_close`.

**Cost.** None. A script that wants every write-off reads `write_offs` after the close.

**Attack.** It held. In five jobs of 3 to 12 processes, the close listed no loss again that a view had announced.
