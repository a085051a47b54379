# `ringsum check` said "kept" of promises that it had not checked

## How it showed

`check_keeps_what_it_cannot_see`: a recovery of 100 s and sums of zero both passed.

## Cause

No violation was taken for a kept promise, with no step balanced and no fault timed.

## Fix

It says `unchecked`, and exits 2. The published figures of runs on separate machines have not yet been gone through for this.

## Test

`tests/test_checker.py`: `test_a_promise_that_the_record_cannot_show_is_not_called_kept`.

## Cost

A record of faults that were not the lab's own no longer exits 0.

## Attack

The change was read, and no flaw was seen. No variant was run.
