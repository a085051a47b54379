# `save_model()` was lost with its writer

## How it showed

`trainer_save_model_needs_rank_0`: rank 0 died after the last step, the others' `save_model()` wrote nothing, and the run was lost.
By reading: a writer that died in the call left half a file, and one that froze could write over a later save.

## Cause

The writer was the last step's leader, alive or not, and it wrote in place. Scripts may call `save_model()` on rank 0 alone, so it cannot be a collective.

## Fix

`integrations/lone_saves.py`. The writer fills a draft and renames its files, behind a fence of marks in the folder. While shards replace older ones, their index names spare links to the new ones. The other callers remember the call.
If the writer has no gradient in the next step, the new leader writes before its optimizer changes the weights. At the job's end the callers ask one another,
and make a save that nobody has made with `Collectives.save`. If the weights have changed by then, the job fails and says which folder is in doubt.

## Test

In `tests/pytorch/test_hugging_face_saves.py`: `test_the_model_is_saved_if_rank_0_dies_after_the_last_step[save_model]`, `test_another_worker_makes_the_last_save_if_its_writer_dies_in_it`,
`test_another_worker_saves_the_same_weights_if_a_writer_dies_during_training` and `test_a_lone_save_never_replaces_a_later_one`.

## Cost

The folder keeps a small hidden file for each run. A successor's save appears only at the next step or at the job's end, so a script that reads the folder straight
after a barrier may not find it yet.
