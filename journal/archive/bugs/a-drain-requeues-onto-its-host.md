# A drain requeues the job onto its host

**Fixed.**

**Found by.** A reading of the rules.

**How it showed.** A drain that leaves too few hosts asks for a requeue, which can put the drained host back to work.

**Cause.** A drain counted as a signal.

**Fix.** The agent states why it leaves, and such a job is held, with 76 from `hosts --result`.

**Cost.** It must be submitted again.

**Test.** `test_a_job_that_pauses_for_a_drain_is_not_requeued_onto_the_drained_host`.
