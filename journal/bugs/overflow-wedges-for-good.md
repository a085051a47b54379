# After gradients near 1e37, every step is refused

**Open.**

**How it showed.** Gradients stayed near float32's limit for a while. In about half of such jobs, every later step raised `BadInput`, however small its gradients.

**Cause.** Each residual fits in float32, but their sum does not, and the next step is a flush. A refusal changes nothing, so that flush stays due.

**Fix.** None yet. To refuse large gradients sooner would prevent it, but the codec promises to carry a tenth of float32's range. A hop could keep its residual when that overflows,
but a requested flush must leave none. The likeliest fix is to write the residuals off aloud, as a load does. A script can do that itself, with
`ring.load_state_dict(ring.state_dict())` on every member.

**Test.** `test_harmless_steps_commit_after_gradients_near_the_limit_of_float32`, expected to fail.

**Cost.** None.
