# A restart that read its checkpoint early put the next run back

**Fixed in part.** **Given up** if no worker of the first step has read the later checkpoint, and for a file that the script writes itself before that step.

**How it showed.** Rank 0 restarted and read step 10. The others saved step 40, were killed too, and read that. All three founded a
run from rank 0's state, and overwrote step 40 with step 20. With `model.steps(start, stop)` the two set step 40 on step 10's weights,
or on fresh ones, outvoted rank 0, and exited 0. A tester of the operator's tools found all three forms.

**Cause.** `same_start` replaced the founders' states without comparing their steps, and the first step's vote took the majority's
step for right, whatever weights it went with, and though the minority was ahead.

**Fix.** `torch/founders.py`. After the first model has spread, the founders gather the steps that they had loaded, and all raise if one
was later. Those that set `model.step` later gather it before their first gradient (`a-worker-with-no-checkpoint-counts.md`). For loads after a dry
run, each step until one is applied also sums the bits of `model.step`. The majority goes on only if those that differ are all
at one earlier step, and it holds no weights of the first worker's under another step than theirs. In a run that must resume, such weights
also need the first worker in that step, since it raises before it if it has loaded nothing. Starting from the newest founder's state would
not do: the others' scripts keep what else they read.

**Test.** `tests/pytorch/test_mixed_resumes.py`.

**Cost.** One more restart of all the workers, and a job whose rank 0 has only an old checkpoint does not start until that is mended. One gather at the start, and 72 floats in each step.

**Given up** if no worker of the first step has read the later checkpoint (`test_a_run_does_not_go_back_if_only_an_older_checkpoint_is_read`). The store could note the last saved step. That was not built, since two
scripts look the same to it. In both, a run calls `model.save(write, path)` at steps 10 and 40 and is killed, and rank 0 of the next loads step 10. In one, `write` makes a checkpoint, and rank 0 has read a stale copy: it must be refused.
In the other, what step 40 wrote was an export with no optimizer, or has been deleted for its spike in the loss, so step 10 is the latest checkpoint: it must resume with nobody watching. ringsum sees neither what a function writes
nor which file is loaded. The NumPy interface knows no step at `join`, and is unchanged.

**A load after wrapping** is compared only in the first pass, and a save may come before that. That is fixed for `model.save`: before the job's first step each offer has its worker's step, and all raise if the writer's is not the latest
(`test_no_save_before_the_first_pass_is_of_an_older_checkpoint`). It costs a field in the offer, and such a start ends where the others might have gone on without that writer.

**Given up** for a file of the script's own there (`test_a_worker_that_loads_an_older_checkpoint_after_wrapping_comes_to_no_save`). The gather was moved to the top of `model.steps()`, and that test passed. But workers that load nothing
do not make it, so it met their first collective. With a barrier or a save at the top of the loop, the one worker that had step 40 raised `CallMismatch`, and the two others trained from 0 and saved that over it. Without the change all three raise, and the file stays.
A gather by every worker [was tried earlier](a-worker-with-no-checkpoint-counts.md).

**Attacked.** The first cases now raise on all workers, and the checkpoint stays. One form was left. Weights are loaded before wrapping and the step is set
after it, and rank 0 finds no checkpoint and also dies before its first gradient. If the store shows no unfinished run, the others go on from step 40
with its fresh weights, overwrite the checkpoint, and exit 0. If it shows one, the check ends a correct resume too: rank 0 alone loads the weights, and is
paused for 10 s before its first pass. That worked before. A kill or a pause while the first model spreads did no harm.

The silent gap is fixed, and the tester's script is OK: the first worker must be in the first step whenever others hold its weights at a step that did not come with them
(`test_nor_do_they_train_its_fresh_weights_if_it_dies_before_the_first_step`). **Cost:** such a start, as when rank 0 alone loads the weights, now ends if rank 0 is lost or paused just then.

**Attacked again. The cost is wider than that.** A fresh run with no checkpoint, a seed for each rank and `model.steps(1, n)` ends with `Diverged` if rank 0 is paused for 10 s before its first pass.
It finished at 027e0adf, and does with `steps(0, n)`. No wrong answer was found.

A fresh run that counts from 1 is no longer held to that: `test_a_fresh_run_that_counts_from_1_goes_on_without_its_first_worker`.

CI found that this ended a job whose optimizer is never called, at a later loss of rank 0. One step with the first worker now settles it (`test_a_restarted_rank_0_overwrites_no_file_of_a_loop_that_is_over`).
A lone load with `ringsum_state` was thought to be outvoted by workers that load nothing. It is not: the ring ends those, and the one that loaded waits for their restarts, or goes on if `min_workers` lets it.
`test_a_lone_load_with_the_rings_state_is_not_outvoted_by_workers_that_load_nothing` had failed only for the type of their error, and now expects that.

**Attacked again. That last change had a new fault.** A dry run at step 0 settles it too. If rank 0 has found no checkpoint and dies after the dry run, the others train its fresh weights from step 40, save them, and exit 0.
Before, they raised, as they still do with no dry run or no kill. A resume from step 1 was not tried.

That is fixed: the first worker's part confirms only the first step as it was then. Test: `test_nor_does_it_if_the_first_worker_is_lost_after_a_dry_run`.

**The loss of the first worker after a dry run was tried again.** The others raise, and a resume in which it had the checkpoint finishes.

**The save's step was attacked.** Saves after the first step, and restarts that come straight to a save, were not refused. **There were two gaps**, and neither was new. After a dry run no step was offered, so rank 0 saved step 10 though the others had loaded 40.
And a save at step 0 outvoted the one worker that had loaded step 43, [which is fixed](a-save-at-step-0-outvotes-a-later-load.md).

The first is fixed too: any save is compared, until its writer has applied a step. Test: `test_nor_is_one_after_a_dry_run`.

**That comparison was attacked** with a dry run, a load and a save at the top: with no fault, with a kill before the load, and with one worker that loads nothing. No right save was refused, and no older one was written.
