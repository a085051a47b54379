# A `take_copy()` that has raised kills its worker

**Fixed.**

**Found by.** A checker of records under random faults.

**How it showed.** `take_copy()` raised `StepAborted` or `Cancelled`. The next `catch_up()` ended the worker, and blamed a machine's memory.

**Cause.** A member can load a copy only at the start of its ring, and only that call saw to it. The wish for a copy outlived the call.

**Fix.** A member that needs a copy now ends its ring whatever call it is in, and fetches none before the next has begun.

**Cost.** None.

**Test.** `test_a_copy_that_was_asked_for_in_a_stopped_ring_comes_once_that_goes_on`.
