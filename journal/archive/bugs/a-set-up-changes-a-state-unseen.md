# A NumPy script's set-up left one worker with other weights

**Fixed.** Found by a tester of the core.

**How it showed.** Three ways, each with exit 0, and with the wrong weights saved as the result.
- A restart whose state was a `SharedState` or `save_state` wrote step 0's broadcast over its copy.
- A restart before the first step was given weights that the others' set-up had changed, and changed them again.
- A first worker was paused after `join`, loaded what the others had saved since, and replayed their steps on top.

**Cause.** The state was watched [only on a worker that joined after a step, and from `join` only if it was a list of arrays](a-restarted-numpy-worker-keeps-old-weights.md).

**Fix.** A worker that is given a copy in `join` takes a checksum of any state, and compares it before its first call. If it differs, the worker fetches the job's state.
A first worker that has missed its first step always fetches it, unless it has called `load_state_dict`, and abstains from the step that its call returns.
A first try raised `StaleGradient` there, which ended a script that used to survive a pause.

**Test.** `tests/test_set_up_of_a_state.py`.

**Cost.** Two calls of `describe` or `save_state` for each restart. One whose state gives other bytes each time always takes a second copy, and gets `StaleGradient` unless it
calls `catch_up()` first. A copy in place of a replay for that first worker. PyTorch has its own watch, and pays nothing.

**Attack.** A first worker was late for step 0 in five kinds of loop, with calls before and after the step, and always ended with the others' weights. One that is late for the whole job used to replay it. It now raises that
the job has finished without it, since only a step can give it a copy. Nothing is lost.
