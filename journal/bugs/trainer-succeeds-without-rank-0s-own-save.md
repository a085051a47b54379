# Trainer exits 0 without a file that rank 0 alone was to write

**Open**

## How it showed

By reading, and then in a test. A script ends with `if args.process_index == 0: trainer.save_model("final")`, and rank 0 is lost for good.
The others exit 0 with no `final`. The last checkpoint has the weights.

## Cause

A confirmed checkpoint of the last step counts as the job's result. The other workers make the same calls whether or not the script has that last line.

## Fix

None yet. It is closed for `is_world_process_zero()`, since only the worker that is told so can vouch for the job. The rest would be closed by
removing `declare_at_end()` from `on_train_end`. Then every script that saves only checkpoints would exit 70 after the loss of rank 0, which the guide promises that it survives.

## Test

`test_a_trainer_script_whose_last_save_is_rank_0s_alone_fails_without_it` in `tests/pytorch/test_hugging_face_saves.py`, which is expected to fail.

## Cost

None so far.
