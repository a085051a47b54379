# A later save is thinned if best weights come back by `copy_`, or with their `ringsum_state`

**Open.**

**Found by.** An independent attempt to break the latest fixes.

**Cause.** The save gets those weights' label, since `trained_weights` trusts `_owner`.

**Fix.** None has been tried.

**Test.** None yet.
