# Ctrl-C of a `Job` saved nothing

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** After 40 steps under plain `python` there was no checkpoint.

**Cause.** Only SIGTERM was caught.

**Fix.** The first Ctrl-C is taken as SIGTERM, and the second raises `KeyboardInterrupt`.

**Cost.** A script that catches `KeyboardInterrupt` around `job.run` gets `Paused`.

**Test.** `test_ctrl_c_saves_and_the_same_command_resumes`.
