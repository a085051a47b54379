# Samples were put off to an epoch that never came

**How it showed.** Under `range(loader.epoch, 2)`, a death in the very last step left 4 samples untrained. So did a
resume on 17 workers one step before the end, which also skipped that epoch's end.

**Cause.** Samples too few for a step were postponed unless the epoch was known to be the last, which only `epochs()`
says, and only after the load.

**Fix.** They are postponed only when `epochs()` has said that another epoch follows, and never by a resume.

**Test.** `test_no_sample_is_put_off_unless_the_script_has_said_that_an_epoch_follows`,
`test_a_resume_on_many_more_workers_puts_off_no_sample`, in `tests/pytorch/test_right_data.py`.

**Cost.** In other loops, and in an epoch that resumes with very little left, an epoch's last step may have under an
eighth of a full one's samples.

**Attack.** Read, and no way round it was found. No variant was run for it alone, only random scripts under random
faults.
