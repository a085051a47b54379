# A ring of one outran a worker that replayed its collectives

**Fixed.**

**How it showed.** At seed 4415058237, the job did not heal in time. A lone member made 170 steps a second, and a newcomer replayed 25.

**Cause.** Each collective costs a replaying worker a round trip, and a lone member nothing. A ring waits for a caller that does not gain on it, but that was
judged only of callers that compute a gradient for each step that they replay.

**Fix.** Outside a ring of one, a caller that makes collectives is judged too. A larger ring pays more for a collective than its replay does, and is as before.

**Test.** The script `a_ring_of_one_waits_for_a_worker_that_its_collectives_keep_behind`.

**Cost.** The lone member waits for the rest of that replay.
