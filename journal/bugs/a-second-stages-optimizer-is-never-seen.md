# A second stage's optimizer was never seen

**Fixed.**

**Found by.** A black-box check of the frameworks at 02a09384.

**How it showed.** With a new optimizer, a resume trained one batch twice, and every later step was sent as float32.

**Cause.** The hook met new optimizers only if it had been given none.

**Fix.** It always does.

**Cost.** None.

**Test.** `test_a_killed_script_ends_as_an_unbroken_one`, case `accelerates_second_optimizer`
