# Lightning and Fabric lost their best checkpoint with its writer

**How it showed.** The writer died, or met a full disk, while it wrote a new best. The others deleted the previous best, and
exited 0. A writer that froze woke later, and wrote its old `best.ckpt` over a newer one.

**Cause.** The workers agreed on who was to write, and never on whether it had. Nothing stopped a stale writer.

**Fix.** Both strategies save and remove through `Collectives.save` and `remove`. `ModelCheckpoint`'s record is put
back if a save fails. A `last.ckpt` link is replaced in one step, before its old target goes. A write in the
background is awaited. An fsspec address gets a draft beside it, which a second agreed step moves. All workers
name files by the first worker's scores, so any of them can take over the rotation.

**Test.** `tests/pytorch/test_lost_writers.py` kills and freezes the writer at each rename and deletion, and fills the
disk. No real object store was tried: fsspec's `local://` stands in for one.

**Cost.** A save takes four more collectives and an fsync, and a deletion three. `AsyncCheckpointIO` no longer overlaps
training. A `CheckpointIO` must write only at the path that it is given. An object store copies each
checkpoint once more.

**Attack.** With rank 0 killed, [an export of the script's own](a-checkpoint-stands-in-for-an-export.md) was missing at exit 0. The rotation and Fabric's save were only read, and
nothing was found. Fabric's example declares no result, so by the rule it exits 70 without rank 0.
