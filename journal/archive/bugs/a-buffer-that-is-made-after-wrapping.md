# A buffer that was made after wrapping was neither shared nor compared

**Fixed**, by an error. The tester of the clients found it.

**How it showed.** A running mean was registered as `None`, and filled by the first pass. With no fault, two workers' means ended at 0.96 and 1.92, and the weights were not DDP's.

**Cause.** The buffers were listed once, at wrapping, and a step has room only for those. DDP looks again before each broadcast, if the model has any.

**Fix.** In such a model, each step's fingerprint has the persistent buffers that have been made since. One that differs raises `Diverged`, as a large one does.

**Test.** `test_a_buffer_that_the_first_pass_makes_is_compared`.

**Cost.** Such a script must run one pass before it wraps. Each step looks at every layer's buffers. With `check_replicas=False` nothing is compared.

**Attacked**, with no fault. Compiled, exported and parametrized layers held. A persistent cache that starts as `None`, and grows with each worker's batch or is skipped by LayerDrop, now raises `Diverged`.
It gave DDP's weights before. So did a buffer that is only a record. A growing cache with `persistent=False` works, but the error did not say so. A conjugate's view raises in `bytes_of`, which is loud, and [still open](a-buffer-that-is-a-conjugates-view.md).

**So the fix has this cost too**: such scripts, which were right, now end at once. It stays, since the old bug was silent. The error now says to run a pass first, or to give a cache `persistent=False`.
The test checks that.
