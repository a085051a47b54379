# A restart that took a save over was stopped by the guard of its set-up

**Fixed.** Found by running [a lead](a-restart-takes-a-save-over-in-an-earlier-turn.md) on real processes.

**How it showed.** A worker restarted after the last step, and the writer died in the last save. The restart wrote its draft, and failed with "this worker has restarted, and may not move what the job has saved".

**Cause.** The guard watches until the top of the loop, which such a worker never comes to. It took the fence for the script's own rename. The tests of that takeover use threads, which have no guard.

**Fix.** The guard passes over a thread that is in `save`. Only the writer that the job has agreed on changes anything there.

**Test.** `test_a_restart_takes_no_save_over_in_an_earlier_epochs_turn[epoch-{epoch}.pt]`.

**Cost.** None.
