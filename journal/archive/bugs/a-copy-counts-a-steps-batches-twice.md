# A paused worker that took a copy counted a step's batches twice, and saved that

**How it showed.** A tester of the clients found it. A script annealed a temperature by a count of batches, which it had Lightning or
Accelerate save. After a pause of 10 s, one worker's count was 1 to 3 too high for good, and its gradients counted. If it was rank 0, the
last checkpoint had 103 for 100. The job exited 0. A module's `get_extra_state()` went the same way under the plain wrapper.

**Cause.** Members give out a copy inside the step's last `backward()`, so it has had that step's batches. A worker that had trained
loaded it once, wherever it came. If that was before a forward pass, the script made those batches again. None of this state is compared.
What is in `also=` is, so there the worker raised `Diverged`, for no fault of the script's.

**Fix.** `Replica._keep` holds on to the tracked parts, and to the module's entries that are neither parameters nor buffers. They are loaded
again when the step's last backward pass ends, or in `replay()`. A copy is written into the script's own tensors, so their values are kept on the host.

**Test.** `tests/pytorch/test_framework_state.py`, `test_a_copy_that_comes_before_a_steps_batches_does_not_count_them_twice`.

**Cost.** From a copy to that step's end, host memory for those tensors: 4.8 GB for an average of the reference job's weights. Their
`load_state_dict` is called twice. A healthy step pays nothing.

**Attacked.** A tester of this fix found the bug in a restart too, which applied its copy at the first gradient. With activation checkpointing, the rest of that pass
counted once more, silently. A restart now loads the state again as well, at the same cost: `test_a_restart_does_not_count_a_recomputed_forward_pass_twice`.
Pauses held with recomputed activations, with a sharded average in `also=`, and under Trainer with accumulation. SpeechBrain's met [another bug](speechbrain-copy-moves-the-count-of-batches.md).

Another tester attacked the restart's second load, in six jobs with kills of rank 0 or 1: a tracked average, a dict, a count in a gradient's hook, and `replay()`. Nothing was found.
