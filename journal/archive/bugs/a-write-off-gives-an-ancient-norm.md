# A write-off gave a norm from long ago

**How it showed.** A residual of norm 47,010 was announced as 62 (`write_off_norm_is_ancient`).

**Cause.** Members keep the norms of their neighbours in earlier rings, and the latest that anyone reported was taken,
however old.

**Fix.** A norm from before the worker's last counted step is passed over, and the write-off then says NaN.

**Test.** `a_norm_that_is_more_than_a_step_old_is_not_announced`.

**Cost.** NaN in place of a wrong figure.
