# A reset link changes a lockstep job's bits

**Fixed.** An independent attempt to break [widening](../widening.md) found it. No release has it.

**How it showed.** Links were reset while a tensor asked for bits. All members agreed, but the sums left those of a run with no fault.

**Cause.** A step that commits through a view change has no totals of its votes, so nobody made that step's requests.

**First fix.** In lockstep the votes changed no width. Gradients that cancel between workers then kept a large error, as at a7a2fd91.

**Fix.** A view change commits an attempt in case some member that cannot be heard has done so. In lockstep all are heard, so an attempt that none has committed is now made again.
The member that counts the votes thus has the totals of every step, and in lockstep it alone asks for bits. It cannot ask in a step to which it does not add that tensor.

**Cost.** In lockstep, a link that is reset during the votes costs one more attempt.

**Tests.** `test_gradients_that_cancel_get_more_bits_in_lockstep` and `in_lockstep_an_attempt_whose_votes_nobody_has_counted_is_made_again`.
