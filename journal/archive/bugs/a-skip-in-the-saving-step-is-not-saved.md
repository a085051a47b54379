# A skip in the saving step was not among the saved discards

**Found by.** An attempt to break the saving of recent discards.

**How it showed.** A script skipped two steps by `zero_grad()`, and saved straight after the second. Only the unbroken run then turned to float32, and the weights differed by 0.0034.

**Cause.** A discard was noticed only at the next backward pass.

**Fix.** The state counts the discard that the next pass would find. It changes nothing, since one worker alone may ask for it.

**Cost.** None.

**Test.** `test_a_resume_is_exact_though_the_saving_step_was_skipped`.
