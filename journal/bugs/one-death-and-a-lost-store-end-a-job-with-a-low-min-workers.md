# One death and a lost store end a job with a low `min_workers`

**Open.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** Five workers had `min_workers=1`. The coordinator and one worker died together, and both restarted. The job stopped aloud, and had to resume from a checkpoint. The guarantees allow that only if the worker is silent.

**Cause.** Any `min_workers` members may go on by themselves, so a lost view needs the word of all but `min_workers` less one. A dead member gives none, and it may have begun a later ring with newcomers before it died.

**Fix.** None was found that keeps one side. A lower threshold would also keep `min_workers` survivors from going on while the store is sound. The default quorum avoids it, and so does a store that keeps its data.

**Test.** `a_job_with_a_low_min_workers_outlives_one_death_beside_a_lost_store` is expected to fail.
