# `ringsum check` said "kept" of promises that it had not checked

**Fixed.**

## How it showed

`check_keeps_what_it_cannot_see`: a recovery of 100 s and sums of zero both passed.

## Cause

No violation was taken for a kept promise, with no step balanced and no fault timed.

## Fix

It says `unchecked`, and exits 2.

## What rested on it

We read every caller of the checker, and every published claim that cites it. No measured number did, but three claims.

| | |
|---|---|
| docs/benchmarks.md, faults on separate machines | It said that conservation "and every other promise" were kept. The checker cannot time faults that are not the lab's, and the records are gone, so nothing shows how many steps it balanced. Corrected. Its recovery times were measured apart. |
| docs/late-workers.md | "Every record passed", of records with no residuals. Corrected. docs/late-workers.md and the rehearsal said so already. |
| docs/guarantees.md | It said that every test's record is held against all the promises. One test in `test_faults.py` records no residuals, and a few make their faults by hand, which are not timed. Corrected. |
| the tests | Those whose subject is conservation assert how many steps were balanced, and those of recovery how many faults were timed. |
| the replicas' campaign | It prints every line that is not "kept", and now fails on a promise that is unchecked. |

## Test

`tests/test_checker.py`: `test_a_promise_that_the_record_cannot_show_is_not_called_kept`.

## Cost

A record of faults that were not the lab's own no longer exits 0.

## Attack

The change was read, and no flaw was seen. No variant was run.
