# Trainer deleted its best checkpoint when a writer died or froze

## How it showed

`trainer_dead_writer_loses_best`: the writer died in a new best, the others took the empty folder for the best, and rotation deleted the real one.
`trainer_frozen_writer_deletes_newer`: a writer woke, finished an old save, and rotated the newer checkpoints away. All exited 0.
Accelerate's `save_state` left a half-written folder in the same way, and a frozen writer wrote over a name that is reused.

## Cause

The frameworks' own code wrote in place, and deleted by listing the folder. Nobody confirmed a write, and nothing stopped a stale one.

## Fix

`integrations/folders.py` makes each checkpoint one `Collectives.save`. The other workers first send the writer their random states, so the folder is whole
when it gets its name. What rotation removes is chosen before the save, and goes once that is confirmed, as does the change of `best_model_checkpoint`.
Trainer's last clean-up under `save_total_limit=1` is an agreed removal too. Rotation orders folders by the time of their `trainer_state.json`,
since a stale worker's `on_save` may touch a folder.

## Test

In `tests/pytorch/test_hugging_face_saves.py`: `test_trainers_best_and_last_checkpoints_outlive_a_writer_lost_at_any_stage` and `test_accelerates_state_outlives_a_writer_lost_at_any_stage` kill and freeze
the writer as it writes, and before and after each rename and removal. Also `test_a_full_disk_raises_on_all_and_leaves_the_old_checkpoint`.

## Cost

All wait for the write and its sync. Each worker sends the others about 10 kB a checkpoint. A reused name needs room for two copies.
A subclass's `_save` and the like run only on the writer, into a draft, and may make no collective but a barrier. So may Accelerate's save hooks, which
run once on every worker into a temporary folder, and again on the writer. A hook's file of one rank that is too large to send, which is
32 MB divided by the workers, is added after the save is confirmed.

## Attack

Held: limits of 1 and 2 with two ranks killed in evaluations, a foreign `checkpoint-old`, a second run into one folder, and hooks that make subfolders, wait for all and write 20 MB a rank.
**Found:** a hook that gathers failed one of two workers, and the other saved its own part alone (`a-collective-in-a-save-loops.md`). A `save_state` into a folder with the script's own
subfolders showed new weights beside an old `ringsum.pt` when its writer was killed, until the next writer mended it (`a-merge-is-left-half-done.md`).
