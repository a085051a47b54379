# A reset link changes a lockstep job's bits

**Fixed, by undoing a part of [widening](../widening.md).** An independent attempt to break that found it. No release has it.

**How it showed.** Links were reset while a tensor asked for bits. All members agreed, but the sums left those of a run with no fault.

**Cause.** A step that commits through a view change has no totals of its votes, so nobody made that step's requests.

**Fix.** In lockstep the votes change no width. Falls still do.

**Cost.** **Still open:** in lockstep, gradients that cancel are not widened. The totals would have to survive a view change.

**Test.** `test_gradients_that_cancel_get_more_bits_in_lockstep` is expected to fail, and would pass without this fix.
