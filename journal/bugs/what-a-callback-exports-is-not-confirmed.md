# Under Trainer and Accelerate, `save_pretrained` and what `on_save` adds are not confirmed

**Open.** Reproduced, and no fix has been built.

## How it shows

A developer's tests show both, at exit 0. A writer that dies in `on_save` leaves a confirmed checkpoint without the callback's file (`test_what_on_save_adds_to_a_checkpoint_outlives_its_writer`).
One that stalls there, and wakes after a later save, puts its `save_pretrained` over that (`test_a_stalled_writers_save_pretrained_spoils_no_later_model`). Both are expected to fail.

## Cause

They are the script's own writes, made by one worker after the save is confirmed. safetensors writes in native code, which no audit hook hears.

## Left to try

- Send `save_pretrained` through `lone_saves.write_into`, as `save_model()` goes. It would leave a hidden mark in every export, and its `push_to_hub` and its removal of old shards would see the draft.
- Agree after `on_save` that its writer lived, and else fail the job. To call it again on a successor would run every callback twice there. To fail would end a job whose callbacks only log, as the default ones do.
