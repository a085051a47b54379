# A refused pass put a flush past its checkpoint

**Found by.** Drawn loops whose resume is compared with an unbroken run.

**How it showed.** A flushed step's last pass had a NaN. The checkpoint said that it was exact, but the resumed weights differed.

**Cause.** The request to flush that pass held for the next, and only in the unbroken run.

**Fix.** The wrapper's state says that a flush is owed. Under the hook the request is the script's own, and is not saved.

If every pass of the saving step was refused (draw 1356), the resumed run still flushed one pass less. It asked for the next checkpoint's flush first, and the empty step for the owed one then took that request too. The owed flush now comes first.

**Cost.** None.

**Test.** `test_a_resume_is_exact_though_the_saving_steps_last_pass_was_refused` and `test_a_resume_is_exact_though_all_of_the_saving_step_was_refused`.
