# Which saves ringsum confirms

## The problem

`model.save(function, path)` renamed whatever the function had written over the last good save, and removed older ones. A function can tear its file in silence:
`json.dump(x, open(to, "w"))` drops the error of a full disk, and so does a program whose exit code is ignored.
[The last fix](archive/bugs/an-unclosed-file-is-confirmed-torn.md) replaced `builtins.open` during the function, added a hook for unraisable errors, and passed failures through a pipe.
That took 161 lines, and still missed native libraries and other processes. No watcher can see all writers.

## The rule

A save is confirmed only if ringsum chose its writer, or if the script's `check=` has read the draft back. Any other save is put in place, but costs no earlier one:
what it replaces or removes stays, hidden, until the next save.

| option | result |
|---|---|
| Refuse a function that has no check | The guides show such calls, and the refusal would first come at a save, which may be the only one of a long run. |
| Leave the names of `remove=` in place until the next save | The list dies with the process, so each restart would leak a checkpoint. Scripts that list the folder would also see more than they kept. |
| Give each save its own hidden folder of what it displaced | With the last K saves kept, that takes room for 2K. |
| **One hidden previous file for each name. Those of removed names go at the next save.** | Room for one more save, and nothing to remember across a restart. |

The test tears a file in 11 ways on a real full disk. With a check the good save keeps its name in all 11. Without one it survives in all 11, including the other process that the old watcher missed.

**What is lost.** Without a check, most of those 11 used to raise `SaveFailed` at once. They now return with `is_confirmed=False`, unless the disk is still full or the format shows its own end.
Two torn saves in a row lose the good one, where plain `torch.save` loses it at the first.

## What stayed

The plan was also to delete the search for missing shards in `replicas/saved_shards.py`, and the lengths of archives in `core/torn_files.py`. Both only read the draft, and both catch real mistakes at the first save.
A function that always drops shards makes every save bad, so a previous file is no substitute. They stay as they are, and no longer count as confirmation.

## Files of earlier runs

Each restart [kept one more file](bugs/each-restart-keeps-one-more-save.md) wherever ringsum could not tell that a later run had gone on from it. A label in the saved state would have needed a new format, and scripts that save that state.
`resumed_from=` would not reach a framework's saves, or `best.pt`. `RINGSUM_KEEP_REPLACED` reaches all of them. It is off by default, because the oldest kept file may be all that is left of another run.

## The rules in 0.3.0

By default ringsum thins only two kinds to three: this run's own saves that something has changed, and saves that plainly hold the weights from which a later run began. The latter needs extended attributes, which NFS has from 4.2.

A draft that a kill has left may be the newest checkpoint, so it stays until the next save of its name has succeeded. If the disk lacks room for both, the draft goes first only if an earlier save is there. Otherwise the new save fails.
