# Trainer's pause skipped an epoch's evaluation

**Fixed.** A comparison with stock DDP found it.

**How it showed.** After a SIGTERM in the best epoch's last step, the run returned a model with loss 0.215 for 0.006, and deleted the better one.

**Cause.** The pause saved and exited at the step's end, and a resume begins at the next epoch.

**Fix.** The pause follows Trainer's own logging, evaluation and saving, and at an epoch's last step it waits for that epoch's. Its checkpoint is never the best, and pushes none out of the rotation.

**Cost.** One checkpoint more than `save_total_limit` is on disk until the next save.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `transformers plain`.
