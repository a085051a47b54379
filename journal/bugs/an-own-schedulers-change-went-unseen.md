# A change to a script's own scheduler goes unseen

**Ended:** this is now a stated limit, which plain PyTorch shares. `config=` has the change refused. See [the design](../loading-a-scripts-objects.md). What follows is from before that.

**Open.**

**Found by.** A model that tried resumes as an operator would.

**How it showed.** A longer schedule got its old length back from the load, and all further steps had the rate 0.

**Cause.** Its first numbers were compared only if something else had been accepted.

**Tried.** Comparing them at each resume. A state that held a job's id, or the number of workers, was then refused at a plain restart, so that was undone.

**Test.** `test_a_new_setting_of_a_scripts_own_scheduler_is_noticed` is expected to fail.
