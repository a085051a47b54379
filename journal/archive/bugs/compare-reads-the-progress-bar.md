# `compare` reads ringsum's own progress bar

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** The script printed `valid loss: tensor(100.0008)`, and the gap was that of the last training losses. It also read "loss info" as infinity.

**Cause.** The pattern missed a wrapped number, so an earlier match stood.

**Fix.** It takes wrapped and quoted numbers, skips a `Job`'s bar, and shows the line that it used. The first version also took the first of a list of losses, which an independent attack found.

**Cost.** None.

**Test.** `test_it_reads_the_loss_that_the_script_printed_last`.
