# A run that was refused for starting from step 0 saved over the checkpoint first

**Fixed.** Found by a tester of the operator's tools.

**How it showed.** A NaN ended all workers, the launcher restarted them, and the script did not resume. It saved at the top of its loop, or in a `finally:`. So untrained
weights replaced the checkpoint that [the refusal](step-0-overwrites-a-checkpoint.md) told the user to load.

**Cause.** Only a gradient was refused. A save and a removal never asked.

**Fix.** While such a run has loaded nothing, the writer replaces or removes no PyTorch file, no folder that holds one, and nothing at all once the script has taken the ring's
state. The save raises on all. Other files may still be written again, since a set-up often saves its settings and only then resumes.

**Test.** `tests/test_saves_before_a_resume.py`.

**Cost.** A script that prunes checkpoints through `remove`, or saves its untrained weights under an old name, and resumes afterwards, must now resume first.

**Left.** A script that loads pretrained weights and saves before its loop has begun looks like one that has resumed and counts its own steps. A `torch.save` of its own is not stopped.

**Attacked** by reading, and with the first script. The save asks what the first gradient asks, so a run that may train may save from the moment it has loaded.
