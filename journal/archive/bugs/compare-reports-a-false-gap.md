# `compare` gives a gap for runs that trained nothing

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** With `exp/{seed}`, each compressed run resumed the finished float32 one. It printed +0.04%, within the gate, for a true -2.85%.

**Cause.** It checked only the exit code and the loss.

**Fix.** Each worker prints what it sums, at its first step with a gradient. `compare` fails without that line, and if all pairs end alike.

**Cost.** One test of a flag in each step.

**Test.** `test_a_run_that_trained_nothing_gives_no_figure`.
