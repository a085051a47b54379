# A resume counted a spare batch

**Found by.** An attempt to break the repeat of a short step.

**How it showed.** A script read one batch ahead, and resumed at a short step. Two samples counted twice, in silence.

**Cause.** The loader learnt the script's habit from the last full step, and there was none.

**Fix.** A pass that keeps the first one's lead is of the next batch. A step with a pass for each batch is refused if it has muted only some spare ones.

**Cost.** None.

**Test.** `test_a_script_that_reads_one_batch_ahead_can_resume_at_a_short_step`.
