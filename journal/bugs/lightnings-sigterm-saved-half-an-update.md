# Lightning's SIGTERM saved half an update

**Fixed.** A SIGTERM sent inside `optimizer.step()` found it.

**How it showed.** The job exited 1, and `save_on_exception` saved weights of which half had been updated. A signal to one worker stalled the job.

**Cause.** Lightning's handler makes a broadcast, which raised inside the update.

**Fix.** The handler sets a flag. The workers agree after each step's validation, and after each epoch's end. Slurm's requeue saves there too. A loader's processes outlast a SIGTERM that is not their parent's, since their death raises anywhere as well.

**Cost.** One all-reduce of two numbers in each step. A program that a loader's process starts inherits a blocked SIGTERM, as under Trainer.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_ends_the_update_in_which_sigterm_comes`.
