# Accelerate's resume gave a second stage's place to the first

**Now.** Ended by [the rule for a framework's resume](../../the-frameworks-resume-is-its-own.md): stages have names.

**Partly fixed.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it showed.** A script had two loops over one loader's `epochs()`. After a kill in the second, it made 84 steps for 60.

**Cause.** A place did not say which loop it was of.

**Fix.** The checkpoint lists each loop's `n`, and a resume leaves out the finished loops. Counting loops alone would break a script that leaves them out by itself.

**Left.** Loops with the same `n` cannot be told apart, and get a warning. The case `two_like_stages` is expected to fail.

**Cost.** None.

**Test.** `test_accelerate_goes_on_from_every_checkpoint_as_the_unbroken_run_did`, case `two_stages`.
