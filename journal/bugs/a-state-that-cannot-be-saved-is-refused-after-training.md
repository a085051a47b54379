# A state that could not be saved was refused only after training

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** With a complex128 array in `state=`, a job trained 900 steps, and failed with no checkpoint.

**Cause.** Safetensors lacks some types, and types were checked only as a save began.

**Fix.** Complex128, complex32 and the rarer small floats are stored as rows of bytes. Any other type is refused at the start, or in the round after it appears.

**Cost.** Such a tensor can be exported only to `.pt`. A refusal in mid-run still loses the steps since the last save.

**Test.** `test_a_job_saves_and_resumes_what_a_task_has_added`, `test_a_type_that_no_checkpoint_holds_is_refused_in_the_step_after_it_appears`
