# Late statistics made checkpoints that could not be resumed

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** A task set a buffer that had been `None`. Saves were confirmed, and the relaunch failed on an unexpected key. A buffer that turned from integers to floats was truncated in silence.

**Cause.** `load_state_dict` only fills the buffers that a new script has.

**Fix.** The state names the buffers that have come, gone or changed form since the start, and a load makes those anew.

**Cost.** The format gains an optional entry. A checkpoint of 0.3.0 with such a buffer still needs the script to register it.

**Test.** `test_a_buffer_that_a_task_has_made_anew_comes_back`, `test_a_job_saves_and_resumes_what_a_task_has_added`
