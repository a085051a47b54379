# Removal by record

Five losses had one cause: a job removed whatever a listing showed and its log did not keep. An old log, a newer log, a link and a user's file all look like that.

**The rule** is in `checkpoints/retention.py`. A file goes only if the log lists it in a checkpoint that the log has thinned, and only after this run has loaded or confirmed
a whole checkpoint. A run also removes its own failed saves, by the hashes that it computed. Nothing goes through a link. The rest is left and named.

| option | why not |
|---|---|
| Sweep by listing, but after the load | An old log whose newest checkpoint is whole would still lose all later ones. |
| Refuse a log that several saves follow | Saves that failed at their confirmation look the same, and an unattended restart would be refused. |
| Note each save before it begins, and remove those that were never confirmed | A copy of `_ringsum` that is taken during the save has that note, and lacks the confirmation. |
| Resume from a whole save that the log does not know | It may hold a slice of a worker whose state differed, and its tags and settings were in the entry. |

These were weighed, and not built. The price is that a save in which all workers died stays until its owner removes it. Each launch names it.

## Every call that removes, renames over or truncates

| where | what | its evidence |
|---|---|---|
| `core/storage.py`, `remove_folder` | a save's files, its `.draft-*`, and the folder if empty | Only `retention.py` calls it, with the names. |
| `core/storage.py`, `remove`, `replace` and `_draft` | leases, probes, pages of the record, and its own draft | Each name has a run's id or a random number. |
| `core/drafts.py`, `publish`, and `core/switches.py` | the name that a script saves to | The new save is whole and synced. What was there before this run is first kept, for good. |
| `core/drafts.py`, `take` | what `remove=` names, and all but three copies of this run's amended saves | The script's word, after the save and the fence. Of a link, only the link. |
| `core/drafts.py`, `fence`, `seal`, `duplicate` and `delete` | drafts of the same name, found by listing | A draft was never confirmed. A whole one stays until its successor is in place, unless it blocks that and the name holds a save. |
| `core/files.py`, `check_room` | its own probe | A random name in its draft. |
| `tools/cli/checkpoints.py`, `tools/export.py` | its draft | The output must not exist, before or after the read. |
| `tools/cli/report.py`, `tools/cli/bench.py` | the page or the trace | The command's output. |
| `torch/checkpoint.py` | a worker's own residual file, through a draft | It is whole and synced first. |
| `launch/scratch.py` | a dead launcher's folder | The claim is of this user and host, and its lock is free. |
| `launch/{agent,crew,janitor,supervisor}.py`, `core/reporting.py`, `tools/cli/local_jobs.py` | the launcher's folder, and files in it | It made that folder. |
| `tools/drill.py`, `tools/cli/drill.py`, `integrations/speechbrain.py`, `lab/` | scratch folders and test records | They made them. |
| `ringsum/src/residual/`, `floats.rs` | a worker's residual files and drafts | They are opened without following links. See [conservation](../docs/conservation.md). |
| `ringsum/src/ring/saves.rs` | `.ringsum-replaced-*` | Marks that this run made, once the old leases are over. |
| `store/src/embedded/disk.rs` | the coordinator's seals and table | Its own files in its data folder. |
| `secure/src/own.rs` | the secret's draft | Its own. |
| `gpu/src/lane.rs` | the size of a lane's memory | It holds no saved data. |

The rows from `torch/checkpoint.py` down, but for `launch/scratch.py`, were found by a search and are unchanged.

## Two promises of 0.2.0 that stay narrower

**"The next launch removes the unfinished checkpoint."** It now names it, so each death of all in a save leaves up to one checkpoint's bytes for the user to remove. No way to restore this was safe:

| remove it if | what would be lost |
|---|---|
| the log does not know it | Every save that is newer than a restored log, which was 0.2.0's bug. |
| a mark says "begun", and none says "confirmed" | A backup can copy the mark before the confirmation and the files after it. |
| some of its files are missing | A restore may still be running. A save that died after its last file would stay anyway. |

**"A restart that finds no folder is refused."** That still holds for the job that was restarted: `test_a_requeue_that_finds_no_folder_is_refused_each_time` and `test_a_restart_in_the_second_is_still_refused_if_that_folder_has_gone`.
The exception is a script's later job, which never had a folder. The old rule refused that one, unattended, after any restart in an earlier job, so it is not restored.
Outside `ringsum run`, the sign is that this process has saved in an earlier job. If that job was lengthened while the later one's storage is unmounted, the later one starts afresh. Its checkpoints are untouched.
