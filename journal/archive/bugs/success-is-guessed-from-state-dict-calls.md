# A job's success is guessed from `state_dict()` calls

## How it showed

A script logged under `is_leader` and saved under `rank == 0`, or under an answer that set-up had kept. Rank 0 was lost, and all exited 0 with no file,
whenever the leader happened to take a state. A new leader, which had no best loss, wrote a worse model over the best, also with exit 0. The other way
round, a script that saves only its best model exited 70 after one pause of rank 0, with every file written. Without PyTorch, asking who leads counted as a save.

## Cause

`ending.py` compared how often each worker had taken a state. A script that saves under `is_leader` and one that only logs there make the same calls.

## Fix

A job succeeds if the script has declared its result, with `save(..., is_result=True)` or `declare_result()`, or if rank 0 finished and was never told that
it does not lead. The counts are gone. A `state_dict()` call can now only [fail a job](a-restarted-rank-0-has-missed-its-own-files.md), and never excuses one.

The script that saves only its best model (`best_only_script_exits_70`) was rerun with `model.save(..., is_result=True)`. In its old form it still exits 70, and says what to change:
it cannot be told from the one whose new leader overwrites the best.
`replica_close_fails_saved_job` exits 70 as written for the same reason, and does so with one process to a replica too. It asks who leads as it trains, and its rank 0 is restarted, so the new process may have missed a file, or lack a best loss.

## Test

`test_only_a_confirmed_save_stands_in_for_rank_0s` and `test_a_job_survives_rank_0_only_if_it_declares_its_result`.

## Cost

A script that saves under `is_leader` no longer exits 0 once rank 0 has been away, though it trains to the end and writes its files. Nor does one that only
logs there and declares nothing. Both are told so in a healthy run. What workers tell one another at the end has a new format.

## Attack

**Found and fixed:** [a failed save of the result](a-failed-result-exits-0.md), and, in part, [an export that Lightning's checkpoint stood in for](a-checkpoint-stands-in-for-an-export.md).
By reading: a result that is declared early, such as a best model, also excuses a later file of rank 0's own. That is what the script asked for.
