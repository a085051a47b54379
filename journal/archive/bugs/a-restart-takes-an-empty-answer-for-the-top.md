# A restarted worker was given the answer of another call

**Fixed.**

## How it showed

Only skipped members were left, and a worker that adds nothing asked first for a mean after the step. That answer was empty, so all asked again. A restart's mean at the top of the loop was then given the second answer: 1 in place of 1,000.

## Cause

It looks for the top of the loop among the step's answers, and stopped at an empty one. Since such a call has been repeated, it then took the next answer for its own. And a repeat of the top's call was not marked as the top's.

## Fix

It looks past an answer that nobody had come to, unless it has itself waited out `timeout` for that one, which raises. A repeat keeps the mark.

## Test

`test_a_restart_finds_the_top_of_the_loop_past_calls_that_nobody_had_come_to`.

## Cost

None.
