# A newcomer waited for a leaver to fetch its round

**Fixed.**

**How it showed.** Seed 17186872093: a newcomer was admitted, never replayed its last round, and held the ring up until `step_timeout`.

**Cause.** Workers of one rack that catch up together fetch each shard once, and wait for the one whose turn it is. A leaver in its hand-over polls the ring as they do, so it was taken for one of them.
It answered that the shard was coming, though it fetches none. Its hand-over could not end either, since that needs a step.

**Fix.** A leaver promises nothing.

**Test.** `nobody_waits_for_a_leaver_of_its_machine_to_fetch_a_round`.
