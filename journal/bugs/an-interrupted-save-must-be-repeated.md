# After an interrupted save, one under another name raises

## How it showed

Ctrl-C came while the writer wrote. The script caught it and saved `interrupted.pt`, which raised `CallMismatch`.

## Cause

After an exception the next call must be the same collective, and the first save's agreement is on record.

## Fix

**Open**, and not tried. It fails aloud, and earlier checkpoints stay.

## Test

`test_a_script_that_is_interrupted_in_a_save_can_save_under_another_name`, expected to fail.

## Cost

None.
