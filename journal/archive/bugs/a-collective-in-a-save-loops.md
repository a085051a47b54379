# A collective in a save's function makes the save loop for ever

## How it showed

The function called a barrier. Three workers began the save again thousands of times, until they were stopped.

## Cause

The writer's barrier took the place of its report, so all took it for lost, and chose it again.

## Fix

Such a call raises at once, and so all raise `SaveFailed`.

## Test

`test_a_collective_inside_the_writers_function_fails_the_save_once`.

## Cost

None.
