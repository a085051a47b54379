# A paused worker's copy moves a frozen teacher twice

**Open.** A tester of the clients found it, with real processes.

**How it showed.** A model moved its momentum encoder in `forward`, as MoCo does. A worker that was paused for 5 s took a copy, and raised `Diverged`. The others went on, and nothing was lost.
It came back if the encoder was moved after `optimizer.step()`, or if the copy came only in `backward()`. A restart was right.

**Cause.** A copy is given out inside `backward()`, and so has had that step's forward pass. One that arrives before a forward pass has it again.
[Tracked objects and extra state are loaded a second time](a-copy-counts-a-steps-batches-twice.md), and parameters are not.

**Fix.** None was tried. Fetch the model again if a parameter has changed between the copy and the end of that step, as a restart does.

**Test.** `test_a_paused_workers_copy_keeps_a_teacher_that_the_script_moves_in_each_step[before]`, in `tests/pytorch/test_loop_idioms.py`, is expected to fail.
