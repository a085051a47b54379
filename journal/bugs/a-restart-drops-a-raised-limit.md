# A restart dropped a raised limit

**Fixed.**

**Found by.** A black-box check of the operator's tools at 02a09384.

**How it showed.** A job that had finished at step 20 was launched with `steps=300`, and lost a host before its first save. The restart on fewer hosts said that the job had ended already, and exited 0.

**Cause.** Any restart on another number of workers was taken for the rerun of a finished script, while the newest checkpoint was `final`.

**Fix.** If a launch has claimed the folder since that checkpoint, it has decided to train on, and so do later ones.

**Test.** `test_a_restart_on_fewer_workers_keeps_a_raised_limit`.
