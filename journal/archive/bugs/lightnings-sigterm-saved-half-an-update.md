# Lightning's SIGTERM saved half an update

**Fixed.** A SIGTERM sent inside `optimizer.step()` found it.

**How it showed.** The job exited 1, and `save_on_exception` saved weights of which half had been updated. A signal to one worker stalled the job.

**Cause.** Lightning's handler makes a broadcast, which raised inside the update.

**Fix.** The handler sets a flag. The workers agree after each step's validation, and after each epoch's end. Slurm's requeue saves there too. PyTorch also raises wherever it is if the signal kills a loader's process. That error is only logged once the worker has had its SIGTERM. If the process dies first, inside a backward pass or an update, the error is raised after that batch. Dropping it was undone, since a job hung if one rank's loader alone was killed. Blocking the signal in those processes was tried first, and undone, since a dataset could then not end its decoder.

**Cost.** One all-reduce of two numbers in each step. A step that needs another batch from dead processes still fails, between two batches.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_ends_the_update_in_which_sigterm_comes`, and `test_lightning_ends_an_update_in_which_its_loaders_processes_are_signalled_too`. `test_ranks_that_stop_together_save_their_last_whole_update`, case `dead loaders`.
