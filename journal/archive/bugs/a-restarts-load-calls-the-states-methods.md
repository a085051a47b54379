# A restart's first load calls the state's methods, which the documents ruled out

**As meant, and the documents are corrected.** Found by the check of the promises (P49).

**How it showed.** `prepare` was called inside a restart's `load_state_dict`, on the script's thread. No harm was seen.

**Cause.** That load is ignored, and [fetches the job's model again](a-restarted-numpy-worker-keeps-old-weights.md). By reading, a save in a restart's set-up also calls `describe`, to see whether the model is still the job's.

**Why it stays.** By reasoning: if the fetch waited for the next call, the script would go on from the load with the checkpoint's weights and the job's step. Whatever it derived from them, or wrote to a file of its own, would be silently wrong.

**Test.** `test_a_restart_that_resumes_after_catch_up_is_given_the_jobs_state` covers the fetch.
