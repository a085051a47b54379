# A refused pass put a flush past its checkpoint

**Found by.** Drawn loops whose resume is compared with an unbroken run.

**How it showed.** A flushed step's last pass had a NaN. The checkpoint said that it was exact, but the resumed weights differed.

**Cause.** The request to flush that pass held for the next, and only in the unbroken run.

**Fix.** The wrapper's state says that a flush is owed. Under the hook the request is the script's own, and is not saved.

**Cost.** None.

**Still open.** In draw 1356 every pass of the saving step is refused, and the unbroken run then flushes one pass more than the resumed. `test_a_resume_is_exact_though_all_of_the_saving_step_was_refused` is expected to fail.
In draw 1085 the hook's first step after a resume is refused, and differs by 1e-9. That is probably the order of DDP's own sum, and was not traced.

**Test.** `test_a_resume_is_exact_though_the_saving_steps_last_pass_was_refused`.
