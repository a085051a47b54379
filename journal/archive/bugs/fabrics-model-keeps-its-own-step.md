# Under Fabric, `model.step = n` froze the step at n

**Fixed.** Found by a tester of the clients.

**How it showed.** A script set the step as the guide says. It then read 45 in every step, and so never saved, and exited 0.

**Cause.** Only reads were passed from Fabric's wrapper to ours. Fabric put the write on the bare module, where every later read found it first.

**Fix.** A write to a name that only our wrapper has goes to that.

**Test.** `test_the_step_of_fabrics_model_can_be_set`.

**Cost.** None.

**Checked** by another, who read the last fix and ran its test on a busy machine, but tried no new script. That found nothing.
