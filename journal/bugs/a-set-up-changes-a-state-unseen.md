# A NumPy script's set-up left one worker with other weights

**Fixed.** Found by a tester of the core.

**How it showed.** Three ways, each with exit 0, and with the wrong weights saved as the result.
- A restart whose state was a `SharedState` or `save_state` wrote step 0's broadcast over its copy.
- A restart before the first step was given weights that the others' set-up had changed, and changed them again.
- A first worker was paused after `join`, loaded what the others had saved since, and replayed their steps on top.

**Cause.** The state was watched [only on a worker that joined after a step, and from `join` only if it was a list of arrays](a-restarted-numpy-worker-keeps-old-weights.md).

**Fix.** Every worker takes a checksum of any state in `join`. One that was given a copy compares it before its first call. A first worker compares it if it has missed
its first step, unless it has called `load_state_dict`. If it differs, or cannot be had twice alike, the worker fetches the job's state.

**Test.** `tests/test_set_up_of_a_state.py`.

**Cost.** One checksum of the state in each `join`, and two calls of `describe` or `save_state`. A restart whose state gives other bytes each time always takes a second
copy, and gets `StaleGradient` unless it calls `catch_up()` first. PyTorch has its own watch, and pays nothing.
