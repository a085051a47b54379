# A worker's own addition to `.grad` was not averaged

**Found by.** A comparison with stock DDP.

**How it showed.** `p.grad += ...` between two summed passes made the wrapper raise `Diverged`. Under the hook, an addition to a few values stayed on its own rank, in silence.

**Cause.** Since [only what a pass adds is sent](../archive/bugs/summed-passes-were-compressed-again.md), all must hold the same earlier passes. Both compared only a sample of those.

**Fix.** Both compare a checksum of all of it, and average it if it differs. A plain sum of words missed equal values in other rows, so each word has a random factor. Shards are left alone, as under HSDP. **Still open:** a worker that alone clears a `.grad` stops the wrapper, since that also looks like a discard which the others did not make.

**Cost.** Each later summed pass reads `.grad` once more. Where workers differ, the wrapper sums it as float64 through the collectives, which is slow for a large model.

**Test.** `test_a_workers_own_addition_between_two_passes_is_averaged`, `test_equal_values_that_workers_put_in_unlike_places_are_averaged` and `an_addition_to_one_value_between_passes_is_averaged`.
