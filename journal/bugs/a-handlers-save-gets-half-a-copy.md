# `state_dict()` lets a signal handler save weights that are half copied

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** An evicted worker was taking a copy when SIGTERM came. Its handler called `ring.state_dict()` first, as the guide says, and then saved. That returned step 3, while the weights were partly of step 3 and partly of step 41. It did so in three runs of three. The same save was refused if the handler raised, and the script saved outside the call.

**Cause.** `Ring.state_dict` skips its test of `is_half_written` during a call, and a handler runs inside the call that it interrupts.

**Fix.** `state_dict()` raises whenever the state is half written, except inside the state's own `loaded()`.

**Cost.** None.

**Test.** `test_state_dict_raises_in_a_handler_while_the_state_is_half_copied`.
