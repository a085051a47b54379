# Trainer exits 0 without a file that rank 0 alone was to write

**Fixed**, but for a rank that [ringsum cannot see](a-checkpoint-stands-in-for-an-export.md).

## How it showed

A script ends with `if args.process_index == 0: trainer.save_model("final")`, and rank 0 is lost for good. The others exit 0 with no `final`.
By reading: after a `save_model()` on every worker, all vouched for the job though the writer of `save_state()`, `save_metrics()` or
`accelerator.save()` died in it, and left half a file.

## Cause

A confirmed save of the last step counts as the job's result, whatever follows it.

## Fix

A worker no longer vouches for the job once a test of its rank, `is_world_process_zero()` or one of those three calls has passed it over.
The three write a draft, and rename it.

## Test

`test_a_trainer_script_whose_last_save_is_rank_0s_alone_fails_without_it` and `test_a_worker_that_the_script_passes_over_at_its_end_cannot_vouch`.

## Cost

A script that only prints under such a test, or that ever calls `accelerator.save()`, exits 70 without rank 0 unless it calls `declare_result()`.

## Attack

`log()`, `save_model()`, and the arguments as JSON and YAML were tried on a survivor, and none failed the job. The small files' drafts were only read.
