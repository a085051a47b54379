# `state_dict()` passed a list of arrays that an interrupted copy had half overwritten

**Fixed.**

**How it showed.** A tester suspected it from reading. Ctrl-C came after the first part of a copy. The arrays held some of each model, and `ring.state_dict()` returned, so a handler would have saved them.

**Cause.** Only `DataParallel` refused. Other scripts were told not to save between `prepare` and `loaded`, which one with a list of arrays never sees.

**Fix.** The ring raises from a copy's first write to its end, for any state that is loaded in place. `collectives.save` already passed over such a worker.

**Test.** `test_a_checkpoint_is_refused_while_an_interrupted_call_has_left_half_a_copy`, in `tests/test_interrupts.py`.

**Cost.** None. A script that saves its arrays with no call to ringsum is still not stopped.
