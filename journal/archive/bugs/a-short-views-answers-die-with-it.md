# A job ends if a short view dies with an answer that an evicted worker needs

**Open.**

## How it showed

Two workers, and `min_workers=2`. One froze before a sum, and the other made it alone and was killed. The first woke, and its sum raised `StepAborted`, though it had the latest model. It was also seen with `min_workers` at 3 of 4 and at 2 of 3, and after a cut. So it is if all members of a view that can step die in a collective. Nobody outside can then know that they made no step.

## Cause

The answer was known only to the dead. To make another would give one collective two answers.

[Taking over](short-view-loses-its-last-member.md) also fails if the worker has slept through more than one view, and all members of the last are dead. It cannot tell that those views took effect.

## Fix

Left to try: a short view's root writes each answer to the store before it proposes it, so that whoever takes over can vouch. That makes those collectives need the store, and limits their size.
It has not been tried. It puts a write to the store, and a new way to fail, into every collective that survives a fault today. It also leaves the case of a view that can step.

## Test

Expected to fail: `test_a_worker_that_wakes_after_a_short_views_death_is_given_its_answers`.

## Cost

The steps since the last checkpoint.

## Attack

One more way there was seen once. A member is cut off in the very view that admits it, before it has heard any testimony, and then wins the short view. It raises `TooFarBehind` and ends, though the member that it evicted is alive. The same fix would serve.
