# A worker cannot restart in a stage that has a scheduler of its own

**Open.**

## How it showed

Each `model.steps()` had a new scheduler. A worker that joined in the third raised `Diverged`. Stages with one scheduler work (`NestedStages`).

## Cause

Schedulers are looked for once, so the copy has the first stage's.

## Fix

Tried: at each new loop, see whether the script has let go of its scheduler, and look again if so. Workers differ in what they still
hold, and a healthy job of threads then stopped in about one run of five, so it was undone. Left to try: have `LRScheduler.__init__` mark its optimizer.

## Test

Expected to fail: `test_a_copy_has_the_scheduler_of_the_present_stage`.

## Cost

None.
