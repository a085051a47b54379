# A restart with the wrong settings deleted the residual that the right one needed

**Fixed.** A tester of the core found it.

**How it showed.** A killed worker was started with other `bits` or shapes, was refused, and was then started rightly. Its residual was written off, aloud.

**Cause.** The seal covers the tensors, so the files read as empty, and a worker that never joined removed its empty files. With other shapes it had also cut them down, or written its seal's page into them.

**Fix.** A worker that never joined removes only files that it made. A file of another length stays whole until the worker is admitted, and a draft beside it is used until then.

**Test.** `test_a_restart_that_is_refused_leaves_the_residual_to_the_next`. The finder's script is OK.

**Cost.** After a change of model, the old files and the new both take room until the worker is admitted. If there is none, the old are used in place, as before. A worker that is killed just then leaves its draft behind.

**Attacked.** By reading only, which found nothing.
