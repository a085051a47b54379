# An accepted `shard-order` repeated batches at every restart

**Found by.** A model that tried the commands as an operator would. 0.2.0 has it too.

**How it showed.** After one launch with `RINGSUM_ACCEPT=shard-order`, a drain made 78 good batches count twice.

**Cause.** Every resume under that variable started the half-read shards again, and agents keep it for all their restarts.

**Fix.** The state says whether its run had accepted that too. If so, a resume starts them again only if it finds one in another order.

**Cost.** None.

**Test.** `test_an_accept_that_stays_set_starts_shards_again_only_if_their_order_is_new`.
