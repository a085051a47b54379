# A long momentum got the holdback with no word

**Fixed**, as far as the word goes. What the holdback costs such a job is still unmeasured.

## How it showed

AdamW or SGD with a momentum of 0.99 was treated as with 0.9, though that momentum cost Lion 0.8%.

## Cause

Only the optimizer's name was looked at.

## Fix

The wrappers warn of a momentum above 0.9, and say how to turn the holdback off and how to measure it.

## Test

`test_a_longer_momentum_than_was_measured_is_told_of_the_holdback`.

## Cost

One warning.
