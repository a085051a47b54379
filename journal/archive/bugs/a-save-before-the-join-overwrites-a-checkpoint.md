# A save before the join overwrites an unfinished run's checkpoint

**Given up.** Found by a tester of the operator's tools.

**How it shows.** A launch that did not resume saved its first weights with `Collectives().save`, before it wrapped its model. That replaced step 50, which its first step then told the user to load.
After wrapping, the same save [is refused](a-refused-run-saves-step-0.md).

**Cause.** `_spare_the_last_run` asks the job's ring, and there is none yet.

**Attempt.** Before the join, the writer asked the store whether the job's last run was unclosed, and if so replaced no PyTorch file. The test passed. But a script that saves `stats.pt` in each set-up, wraps its model
and then resumes could no longer be restarted: it exited 1 where it had exited 0. Before the join, nothing says whether a script is going to load.

**Not tried.** A mark that tells a set-up's save from a step's would spare that script. It is a new format, and needs the rendezvous's rule for an unfinished run, which the `Observer` does not offer.

**Test.** `test_a_save_before_the_join_spares_an_unfinished_runs_checkpoint`, expected to fail.
