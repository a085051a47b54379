# A restart's first load, repeated after Ctrl-C, was taken for a rollback

**Fixed.** Found by the check of the promises (P16).

**How it showed.** A NumPy restart called `catch_up()`, and then `load_state_dict`, which is ignored there. Ctrl-C struck in that call, and the script made it again.
At its next step the worker raised "other bits".

**Cause.** The call noted that the first load was over before it had fetched the job's model, so the repeat was a second load.

**Fix.** It notes that last.

**Test.** `test_a_restarts_first_load_may_be_interrupted_and_made_again`. Two processes and a real SIGINT showed it too, and no longer do.

**Attacked**, by its author. An interrupt at each of that call's 110 points left the job's weights.

**Read** by a tester of the ring's last fixes, who saw no way to break it, and ran only its test.

**Attacked** by a tester of the last mends, with three workers and the store as separate processes. One worker was restarted 14 times in two runs, and was sent real SIGINTs at random times in each life's `catch_up()` and first load.
No life had wrong weights, and all ended equal. At d4c1f8f that script kept the loaded weights, and raised "other bits".
