# SpeechBrain's last epoch left samples to a next one

**How it showed.** A worker died in the run's last step, and its few samples were never trained on.

**Cause.** The loader was told that epochs never end, since a recipe may change its counter's limit.

**Fix.** Each epoch tells the loader which is now the last.

**Test.** `tests/pytorch/test_lost_writers.py`, the test of SpeechBrain's last epoch.

**Cost.** After such a fault the run has one more step, a small one.

**Attack.** Only read. Nothing was found.
