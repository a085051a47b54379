# Lightning's own link failed a resumed run

**Fixed.** A comparison with stock DDP found it.

**How it showed.** With `save_last="link"` and no better score after a resume, every restart ended in `SaveFailed`.

**Cause.** Lightning saves over its link at the end, and our writer refuses links.

**Fix.** The file is saved beside the link, and renamed over it. Removing the link first would leave a kill no `last.ckpt`.

**Cost.** None.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning plain link`.
