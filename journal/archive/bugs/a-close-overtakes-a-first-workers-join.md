# A first worker's close could overtake another's join

**Fixed.** It was loud, and nothing was lost.

**How it showed.** `test_what_a_replica_cannot_do_is_refused` failed once in a full run of the suite. One replica raised from `join` that the job
"has finished without this worker". A `load_state` that waits until the other worker has closed forces it.

**Cause.** A first worker leaves `join` once the others hold the first model, which may be before they have loaded it. Until then they count as
catching up. One that so found the rest closed took the job to have gone on without it, and ended: in `join`, or at its next call.

**Fix.** A worker that is in the stored ring, and has all of its model, has missed nothing, and is not ended. It goes on as it would if the others
had closed a moment later.

**Test.** `test_a_founder_that_is_still_loading_goes_on_though_the_other_has_closed`. The replicas' test still waits until both have joined.

**Cost.** None.

**Attack.** Only read, and its test repeated on busy cores. Nothing was found.
