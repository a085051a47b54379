# Under Trainer and Accelerate, `save_pretrained` and what `on_save` adds were not confirmed

**Fixed** for a `PreTrainedModel`'s `save_pretrained`, and for a writer that is lost in `on_save`. Other writes remain [files of the script's own](a-stalled-writer-spoils-a-newer-checkpoint.md), and are **given up**.

## How it showed

A developer's tests showed both, at exit 0. A writer that died in `on_save` left a confirmed checkpoint without the callback's file.
One that stalled there, and woke after a later save, put its `save_pretrained` over that.

## Cause

They are the script's own writes, made by one worker after the save is confirmed. safetensors writes in native code, which no audit hook hears.

## Fix

`save_pretrained` writes through `lone_saves.write_into`, as `save_model()` does. It takes no turn of its own, since the other workers do not count it. The removal of old shards has moved there too.
It goes as before with `push_to_hub`, in another thread or process, after `close()`, and in a restart's set-up. PEFT's and diffusers' methods of that name are not touched.

If a callback of the script's has an `on_save`, all agree afterwards that the writer came through (`on_save.py`). If it did not, another worker runs those callbacks again as the writer, from the attributes
that they had before, and then puts back the ones that it had. A barrier does nothing there. If that run raises, as at any other collective, training goes on, and the job fails at its end if that checkpoint is still there.

## Test

In `tests/pytorch/test_hugging_face_saves.py`: `test_what_on_save_adds_to_a_checkpoint_outlives_its_writer`, `test_on_save_is_repeated_...`, `test_a_stalled_writers_save_pretrained_spoils_no_later_model`
and `test_save_pretrained_removes_its_old_shards_and_no_others`.

## Cost

An export is synced, needs room for its draft, asks the store once, and holds a small hidden file. In `on_save`, an unguarded `save_pretrained` writes on the writer and on rank 0, where it wrote on all.
With a callback of the script's, each checkpoint has one more gather, in which all wait for the writer's `on_save`, as under DDP.
After a lost writer, one worker runs `on_save` twice. What that changes outside the callback's own attributes, and their lists, dicts and sets, is changed twice there.

## Attack

A tester of the fix found [an export that was passed over](an-export-is-passed-over-after-save-model.md) and [a race of two writers of shards](two-writers-take-each-others-spare-shards.md), both fixed.
These held: `save_model()` in `on_save`, guarded or not, with and without a dying writer, `evaluate()` there with no fault, a slow `on_save`, and a writer or another worker that is paused at the new gather.
An `on_save` that calls `evaluate()` cannot be repeated. So if its writer dies there the job exits 70 at its end, unless that checkpoint is rotated away, even if the callback writes nothing.
A write by another library has `test_a_stalled_writers_export_by_another_library_spoils_no_later_model`, which is expected to fail.

**Given up** for that, as for [any write of the script's own](a-stalled-writer-spoils-a-newer-checkpoint.md): the writer makes no call to ringsum, and may stall inside native code.
The attempt sent safetensors' own `serialize_file` through the fence of `save_pretrained`. That passed the test. But the fence orders all the writes to a folder, so a slow worker's file of its own, `features/1-1.safetensors`,
was dropped with only a warning once another worker had written a later step's there. That job is right today, so it was undone. No fix was tried for `push_to_hub=True`, or for
the `save_pretrained` of PEFT and diffusers, each of which could be wrapped by name.
