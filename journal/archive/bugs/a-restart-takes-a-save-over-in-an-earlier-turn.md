# A restart took a save over with an earlier epoch's variables

**Fixed**, by an error. **Open** is that the job then ends. A tester's lead, from reading [another fix](a-restart-takes-a-current-call-for-set-up.md).

**How it showed.** A worker restarted after the last step of epoch 2, and its `for epoch in range(3)` came to the save at the end of epoch 0. The writer of epoch 2's save died, and the restart wrote epoch 0 with the
weights of step 6. That draft was named as whole in an error. With [the bug that raised it](a-restart-may-not-fence-the-writer-that-it-follows.md) fixed, it was confirmed, and the job exited 0.

**Cause.** A save is known by its path and its lines, which every turn of the loop shares.

**Fix.** Each offer says how many saves its process has made from those lines, and whether it is a restart that has yet to come to the top of a step. Such a worker does not write, or name what to remove, if another has made more.
If no other is left the save raises `SaveFailed`. A last save after the loop, or one that is named by its epoch, is still taken over.

**Test.** `test_a_restart_takes_no_save_over_in_an_earlier_epochs_turn`.

**Cost.** Two more fields in an offer. A restart is refused likewise at a save before the step, in a loop with no mark, though its turn may be right.

**Open.** The restart could pass over the save, and make it when it comes to the job's turn. But a loop that begins at the job's epoch never comes to that count, and the save would then be missing with no sign.
It was not built (`test_a_restart_takes_a_save_over_once_it_comes_to_the_jobs_epoch`).

**Attacked.** By reading only. A restart that lags has no vote on what to remove, but counts among the voters, so in a job of two that save removes nothing. No file is lost by that.
