# `save_model()` was lost with its writer

## How it showed

`trainer_save_model_needs_rank_0`: rank 0 died after the last step, the others' `save_model()` wrote nothing, and the run was lost.
By reading: a writer that died in the call left half a file, and one that froze could write over a later save.

## Cause

The writer was the last step's leader, alive or not, and it wrote in place. Scripts may call `save_model()` on rank 0 alone, so it cannot be a collective.

## Fix

`integrations/lone_saves.py`. The writer fills a draft and renames its files, behind a fence of marks in the folder. While shards replace older ones, their index names spare links to the new ones. The other callers remember the call.
If the writer has left no mark of success by the next step, another caller writes before its optimizer changes the weights. At the job's end the callers ask one another,
and make a save that nobody has made with `Collectives.save`. If the weights have changed by then, the job fails and says which folder is in doubt.

## Test

In `tests/pytorch/test_hugging_face_saves.py`: `test_the_model_is_saved_if_rank_0_dies_after_the_last_step[save_model]`, `test_another_worker_makes_the_last_save_if_its_writer_dies_in_it`,
`test_another_worker_saves_the_same_weights_if_a_writer_dies_during_training` and `test_a_lone_save_never_replaces_a_later_one`.

## Cost

The folder keeps a small hidden file for each run. A successor's save appears only at the next step or at the job's end, so a script that reads the folder straight
after a barrier may not find it yet.

## Attack

Held: a frozen last writer, two writers lost over three saves, a full disk, a call on rank 0 alone, and a script that moves the folder or gives each rank its own.
**Found and fixed,** in `lone_saves.py` and `job.py`:

- A writer that was killed, and had restarted by the next step, was taken to have saved. The folder kept the earlier model, with exit 0. The others now go by its mark:
  `test_a_model_is_saved_if_its_writer_restarts_in_time_for_the_next_step`.
- A successor that died in the job's last step was never missed: `test_a_job_fails_if_a_save_is_lost_with_its_successor_in_the_last_step`. A lost save now fails every worker.
- `accelerator.save_model()` after `end_training()` crashed on all but rank 0: `test_a_model_is_saved_after_end_training`.

A folder with no mark is still trusted if its writer counts in the next step, since the script may have moved it. No restarted writer did count so soon, in four variants.
