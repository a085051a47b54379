# A restart was given another turn's answer in a loop of its set-up

## How it showed

`set_up_loop_gets_an_earlier_turns_answer`: a worker that left out the first turn was given that turn's broadcast in the second.

## Cause

A call is known by its lines, which are the same in every turn.

## Fix

At the top of the training loop, a line that has used only some of its differing answers raises `CallMismatch`.

## Test

`tests/pytorch/test_right_weights.py`: `test_a_restart_that_leaves_out_a_turn_of_a_set_up_loop_is_refused`.

## Cost

Such a restart fails, even if the turns that it left out were the last ones.

## Attack

**Found and fixed:** with answers of 1, 2 and 2, a restart that left out the first turn was given 1
and 2 in silence, since only its last answer was compared with the unused ones. All are now:
`test_a_left_out_turn_is_noticed_though_the_last_answers_are_alike`.
