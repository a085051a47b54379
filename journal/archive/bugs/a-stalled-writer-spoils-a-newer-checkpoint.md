# A writer that stalled spoils a newer checkpoint

**Fixed** by `save()`, and for a leader's own `torch.save` to a path. **Fixed** for what it then does to a later leader's file, such as a rename. **Given up** for its other writes, and for a stall inside that rename.

## How it showed

The leader froze while it saved, was evicted, and woke after its successor had saved a later step. It then wrote the old step over `best.pt`
or `last.pt`, mostly with exit 0. With the guide's own recipe, both had opened the same `draft.pt`, so the only checkpoint became a mixture
of two steps, which a resume accepted.

## Cause

Nothing fenced a write. `is_leader` says who led when the script asked, and a process can stand still for any time after that.

## Fix

`model.save`, `HookState.save` and `Collectives.save`, which every worker calls. All agree on a writer, it fills and syncs a draft in a hidden folder
of its own, all agree that it has, it renames the draft, and all agree again. Every change to the real name is a rename into or out of that hidden
folder, removals too. A later writer first takes earlier attempts' folders away, so a stale rename finds nothing. It knows them by name, or from a
listing that it made *before* an agreement in which it counted, which therefore cannot show a later attempt. The README, the guides and the recipe use it.

The scripts that showed the bug were rerun with their write moved into `model.save`, and with the same freeze inside it.

**A leader's own `torch.save`** goes through a draft too (`own_saves.py`), with no agreement, since only one worker calls it. The draft is named by its round.
Its writer seals it, and looks for a later round's sealed draft, and then for a later round's stamp in the file. If there is neither, it takes earlier
drafts away and renames its own. Otherwise it writes nothing, and the job exits 70 as before, since its other files are not fenced. The stamp is an empty
record in the archive, and no file beside it, which would break scripts that list their folder. A worker that has led every round leaves none.
An earlier run has rounds too, so a stamp or a draft names its run, and counts only in that.

Links are followed, and the mode, the group, extended attributes and the archive's inner name are kept. These are written in place, and not fenced: a device or a FIFO, a file
that is empty, another user's, has a second name or is open for writing in this process, one in a folder that allows no new names, and a save from another thread.
Where the rename is refused, the draft is copied.

The scripts that overwrote `best.pt` and `last.pt` now keep the later step unchanged. So does the old recipe's, once its freeze watches the hidden draft.

**What follows a save.** A leader that stalled *before* `torch.save(state, draft)` found no stamp, since that had been renamed away, and then renamed its older file over
the newer. Now an audit hook stops that thread's renames, deletions and truncations at any file with a later stamp, and raises. Archives that go to an open file, or are
written in place, are stamped too. With one name for all drafts that leaves no gap: a leader that stalls after the hook finds its draft replaced or gone.

**Given up, for a stall between the hook and the call,** if each leader's draft has a name of its own, and for one with the real file already open. The successor would have to take
that draft away, and so be told its name by a mark beside the file. No hook runs after a rename, so the mark would still be there when the script lists its folder in the
next line, in every healthy save. Nobody can take a descriptor from another host's process.

**Given up, for a script's other writes:** the late write still happens. No fix is possible from a library. The process has been told that it
leads, makes no further call to ringsum, and may be stopped inside `write(2)`; and ringsum knows neither the file nor the descriptor. What ringsum can
know is that the job may be damaged, and it no longer exits 0:

- With no declared result, any job in which another worker led fails at its end.
- With one, all fail if a leader took the model's state or gave a weight to `torch.save`, outside `save`, and then missed the next step. If its script raises first, as
  the old recipe's does when its draft has been renamed away, it exits 70 itself, since a restart would know nothing. It also says so if it wakes after the job's end, when only
  its own exit code is left to tell.

What it cannot know, in a job that declares a result: a leader that wakes, writes and is killed before its next step leaves the others just what one leaves that never
woke, and the loss of a leader must not fail such a job. A leader that writes with neither `state_dict()` nor `torch.save` makes the calls of one that logs.

Nor would it help to kill a leader that learns of its eviction. A frozen one writes before it learns. A slow one may be in the middle of the job's only checkpoint, which the kill would cut short.

## Test

`test_a_writer_that_is_lost_at_any_point_and_wakes_later_changes_nothing` stops the writer before each action of a save with a rotation, for a file,
a folder, a folder behind a link and a merge. `test_a_job_survives_a_writer_that_is_frozen_and_one_that_is_killed` uses real signals.
For own files: `test_all_fail_if_a_leader_may_have_written_over_a_later_file`, `test_a_leader_that_raises_in_a_late_write_of_its_own_fails_the_job`,
`test_a_leader_that_stalls_in_a_write_of_its_own_spoils_no_later_file` and `tests/pytorch/test_leaders_own_saves.py`, which stops either leader at each stage. `test_a_leader_that_wakes_before_its_draft_renames_none_over_a_later_file` has eight ways to save. Expected to fail there:
`test_a_leader_that_wakes_in_the_rename_of_its_own_draft_spoils_nothing` and `test_a_leader_that_wakes_writes_nothing_by_other_means_over_a_later_file`.

## Cost

Three small collectives for a save, and three more for a removal. All workers wait for the write and its sync, as they did for the leader's next gradient.
Every worker takes the `state_dict()`. The disk holds the old file and the draft at once. Where folders cannot be exchanged, a folder whose name is used
again changes [through a switch](a-folder-leaves-its-name-on-nfs.md).
A leader that raises in a step in which it took the state waits up to 2 s to hear whether it was evicted.

A leader's own `torch.save` needs room for two files as well, and gives the file a new inode. A kill leaves a hidden draft until that name is saved again. After a change of leader
the archive has one more record. A stale leader that the hook stops exits 70 there and then.

## Attack

Four processes saved and rotated in every step, as a file, a folder and a merge, with names given through a link, with `..` and as absolute
paths. Ranks 0 and 1 were killed or frozen at random, 41 times in 1,600 steps, and 55 warnings told of a save or a removal that began again. No confirmed save was missing or stale.
**Found and fixed:** [the launcher forgave a leader that had spoilt a file](launcher-excuses-what-the-others-cannot-know.md). It still exits 0 if that leader
is killed before it learns of its eviction. **Fixed since:** [a whole job's death in a merge](a-merge-is-left-half-done.md).

The fence for `torch.save` was attacked with clocks that differ, a second run, open files, links, devices, odd names, `torch.distributed.checkpoint`, and as a user who may not
write or list the folder. **Found and fixed:** it told runs apart by the time of day. After a run whose writer's clock was ahead, **the next run's saves to that name were dropped**.
A successor whose clock lagged lost to the stale leader. It now goes by the run's number, and by no clock (`test_a_new_run_saves_though_the_last_ones_clock_was_ahead`,
`test_a_successors_file_stands_though_its_clock_lags`). And a worker with plain `Collectives` that had not looked at every round thought that it had always led, and left no stamp
(`test_a_leader_that_seldom_asks_does_not_take_itself_for_the_only_one`). 
Two runs have no order, so **a leader of a replaced run was not fenced**. Once it has sealed its draft, and before it renames or deletes a checkpoint, it now asks the store whose view that holds
(`test_a_leader_of_a_replaced_run_spoils_no_file_of_the_next`). That costs one read. With no answer it goes by [what is on the disk](a-replaced-run-saves-over-the-next.md).
Under `RANK == 0` every replica saves, unasked, and one that was behind was not fenced. [That is fixed](a-replica-that-is-behind-saves-over-a-later-file.md).

`frozen_leader_corrupts_the_guides_checkpoint` freezes the leader when `draft.pt` is half written. That name now appears whole, and for microseconds, so as written it mostly freezes nobody.
It was rerun with the freeze in the hidden draft, and with it before `torch.save`, each until the successor had saved.

The read of the store dropped no save in three jobs in turn on etcd, one of which lost its leader. The rest is by reading. While the store is silent, it costs the leader 1 s for each checkpoint file that it prunes or replaces.
A leader that stalls inside that read may take it for unanswered.
