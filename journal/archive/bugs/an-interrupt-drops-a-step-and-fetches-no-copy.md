# An interrupt made a NumPy worker drop a step, and fetch no copy in its place

**Fixed.** Found by reading, while [the sums of such a step](a-dropped-step-overwrites-the-sums.md) were being fixed.

**How it showed.** A worker missed its first step, or the one after a load, and was interrupted in `catch_up()`. It made the call again, and trained on with weights that lacked that step. Nothing raised.

**Cause.** It dropped the step, logged a warning, and only then asked for a copy. An interrupt in between left no trace, unless another step had been missed too.

**Fix.** No call comes between the drop and the request.

**Test.** `test_an_interrupt_loses_no_step_that_is_dropped_for_a_copy`.

**Attacked**, by its author. An interrupt at each of that call's 74 points left the job's weights, in both cases.

**Attacked** by a tester of the ring's last fixes, with three workers and the store as separate processes. One worker was late after each of four loads. The last sums stayed, and all ended with equal weights. No interrupt was sent, and d4c1f8f passed that run too.

**Attacked** by a tester of the last mends, with three workers and the store as separate processes. One worker missed its first step (3 runs), or the one after a load (2 runs), and was sent real SIGINTs in `catch_up()` at random times.
Its weights were right after every call. So they were at d4c1f8f, so no signal fell between the drop and the request.
