# An export called a healthy folder damaged

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** A slow export beside a live job advised a rollback.

**Cause.** Any missing file was taken for damage.

**Fix.** A reader looks at the log again. The export then chooses once more, and any further error says what happened.

**Cost.** None.

**Test.** `test_an_export_whose_checkpoint_is_thinned_meanwhile_takes_the_next`.
