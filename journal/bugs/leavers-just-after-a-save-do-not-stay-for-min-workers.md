# Leavers just after a save did not stay for `min_workers`

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** Of four workers with `min_workers=3`, two saved exactly and called `leave(stay=40)`. Both went after 0.01 s, and the job stood still.

**Cause.** A leaver with no residual stepped out before any round had counted the leavers, and took itself for the only one.

**Fix.** Under a `min_workers` above 1, every leaver first relays a round.

**Cost.** In such a job, a leaver with no residual waits for the others' next step, or for its `stay` if they make none.

**Test.** `test_leavers_that_min_workers_needs_stay_until_a_newcomer_has_come[4-32]`, and the script `leavers_with_no_residual_stay_while_min_workers_needs_them`.
