# A copy beside Accelerate's checkpoints ended the run

**Fixed.** A comparison with stock DDP found it.

**How it showed.** With `checkpoint_0_best` in the folder, the next save raised `ValueError`.

**Cause.** A loose pattern matched it, and its last word was parsed as a number.

**Fix.** Only `checkpoint_N` is a checkpoint.

**Cost.** None.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerate_saves_and_loads_beside_a_copy_of_a_checkpoint`.
