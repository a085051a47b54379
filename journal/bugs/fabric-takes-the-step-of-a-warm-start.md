# Fabric took the step of a warm start

**Fixed. A fix caused it, and it was never released.**

**Found by.** A test of the fixes to the frameworks, on real processes.

**How it showed.** After `fabric.load` of weights alone, any later `optimizer.load_state_dict` set the step to that file's. A resume made none of its last ten steps, with code 0.

**Cause.** [ringsum's part of the file waited for an optimizer's load](fabric-confirms-saves-that-its-restart-refuses.md), whichever that was.

**Fix.** It is taken only if the optimizer has that step, and only before the first update.

**Cost.** None.

**Test.** `test_fabrics_second_model_resumes_alone_or_gives_only_its_weights`
