# Under a script's own count of epochs, a restart was given the first epoch's answer

**Fixed**, by an error on the restarted worker.

**How it showed.** It was a report. A worker that restarted in epoch 2 made the collective at the epoch's top, got epoch
0's answer, and trained on.

**Cause.** Before the first batch, a call at the top of such a loop looks like set-up, and so is answered from the log.

**Fix.** The workers note when the lines of a logged call come again, and the loader's state takes that to a restarted
worker. If it has been given that answer it raises, as under `epochs()`.

**Test.** `test_a_restart_is_not_given_an_earlier_epochs_answer_under_a_count_of_its_own`, in
`tests/pytorch/test_loader.py`.

**Cost.** No worker of such a script can restart after the first epoch, as all warn then. A new key in the loader's
state.
