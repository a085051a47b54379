# A ring of one outran a worker that replayed its collectives

**Fixed.**

**How it showed.** At seed 4415058237, the job did not heal in time. A lone member made 170 steps a second, and a newcomer replayed 25.

**Cause.** Each collective cost a replaying worker a round trip, and a lone member nothing.

**Fix.** A member sends up to 64 kB of the following answers with the one that is asked for. The first try had a ring of one admit such a worker and wait
for it. That left seed 4445022104, where the gap had grown during a cut, and was undone.

**Test.** The script `a_worker_that_replays_collectives_gains_on_a_ring_of_one`.

**Cost.** The reply has a new format. Larger answers still take a round trip each.

**Attack.** Real workers replayed 900 steps, with up to five collectives of 16 bytes to 12 MB after each. Every call had its own answer, and the members' very
bits. By reading, an answer that comes early is kept under its own key, and is dropped after all earlier ones.
