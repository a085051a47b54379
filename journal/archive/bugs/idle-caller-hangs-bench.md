# One idle connection hung `ringsum bench`

## How it showed

A stranger connected to the conductor's port and said nothing. The benchmark never began.

## Cause

Callers were challenged one at a time, with a blocking read.

## Fix

`Door` challenges all callers at once and waits for none. Beyond 512 it hangs up on the oldest. With
no secret it uses the user's own, and not an empty one.

## Test

`test_strangers_who_say_nothing_or_nonsense_do_not_hold_up_a_benchmark` in `tests/test_secrets.py`.

## Cost

The challenge has changed, so all machines of a benchmark need this version.

## Attack

1,500 callers stayed silent, sent all but one byte of an answer, reset the connection or sent urgent
data. A real one was then admitted in 0.1 s. The test fails on the code before the fix.
