# A restarted NumPy worker trained on its old checkpoint

**How it showed.** The script loaded its weights after `join`, was told that the job overrides them, and went on with
them (`numpy_restart_keeps_old_checkpoint`).

**Cause.** `load_state_dict` ignored the ring's part of the checkpoint, and did nothing about the weights.

**Fix.** It fetches the job's state again. A checksum of the state is compared before the worker's first call, so
weights that are loaded later are overridden too, with `StaleGradient` if a gradient was computed on them. A list of
arrays is watched from `join` on, even if the script never calls `load_state_dict`.

**Test.** `test_the_job_overrides_the_weights_that_a_restarted_script_loads`.

**Cost.** A second copy for such a script, and two or more checksums of the state for each restart. Loading the weights
before `join` avoids the copy for a list of arrays.
