# A step that `catch_up()` dropped for a copy overwrote the last step's sums

**Fixed.** Found by the check of the promises (P17).

**How it showed.** A NumPy worker missed the step after `load_state_dict(ring.state_dict())`. Its `catch_up()` yielded nothing, and yet the last step's `sums` had changed from 2 to 1.

**Cause.** Such a worker [takes a copy in place of a replay](a-replay-rolls-back-to-a-newer-file.md). It learns that it has missed the step by reading it, and every step is read into the same memory.

**Fix.** Between such a load and the next step, `catch_up()` sets the sums aside, and puts them back if it drops a step. Asking `behind` first would not do, since a worker that has just woken does not know.

**Test.** `test_a_step_that_is_dropped_for_a_copy_leaves_the_last_sums_alone`. Two processes showed it too, and no longer do.

**Cost.** That call holds a copy of the sums, 4 bytes a value, even on a worker that has missed nothing. No other call does, nor one before the worker's first step, nor any under PyTorch.

**Attacked**, by its author. After an interrupt at each of that call's 74 points, its repeat left the sums as they were.

**Attacked** by a tester of the ring's last fixes, with three workers and the store as separate processes. One worker was late after each of four loads. The last sums stayed, and all ended with equal weights. No interrupt was sent, and d4c1f8f passed that run too.

**Attacked** by a tester of the last mends, with three workers and the store as separate processes. One worker was evicted after loads, and was sent real SIGINTs in `catch_up()`, 68 in two runs. Its sums stayed, and its weights were right after every call.
At d4c1f8f the sums changed in both runs. On both versions that worker was away as the job ended, and said so.
