# A worker that replays skips a save that one other worker made, and raises `CallMismatch`

**Fixed.**

## How it showed

In the new test of resumes, under Lightning on two workers. Rank 0 was restarted, took a copy, and replayed an epoch's last step. It logged that the others
do not save there, and then raised: "w0 called a barrier where w1 and most others called a save". It may be the report of one Lightning run in 24 that
raised `CallMismatch` after a copy.

## Cause

`agree_on_path` took an answer of one part to mean that this worker saves alone. That part was the other worker's, so the save's own calls came next.

## Fix

It is alone only if no other worker is in the answer, and one has gone on without the call. By reading, the old rule also dropped the save of a
reused name by a restarted worker whose only peer was still joining.

## Test

`test_a_worker_that_replays_follows_a_save_that_one_other_made`, and by chance `test_a_preempted_job_resumes_on_as_many_or_more_and_survives_rank_0`.

## Cost

None.

## Attack

Only read, and its tests rerun. Nothing was found.
