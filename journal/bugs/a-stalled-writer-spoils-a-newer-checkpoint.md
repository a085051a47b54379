# A writer that stalled spoils a newer checkpoint

**Fixed** by `save()`. **Open** for a script's own `torch.save` to a path. **Given up** for its other writes, where no fix is possible.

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

**Given up, for a script that writes its own files:** the late write still happens. No fix is possible from a library. The process has been told that it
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
For own files: `test_all_fail_if_a_leader_may_have_written_over_a_later_file`, `test_a_leader_that_raises_in_a_late_write_of_its_own_fails_the_job`, and, expected to fail,
`test_a_leader_that_stalls_in_a_write_of_its_own_spoils_no_later_file`.

## Cost

Three small collectives for a save, and three more for a removal. All workers wait for the write and its sync, as they did for the leader's next gradient.
Every worker takes the `state_dict()`. The disk holds the old file and the draft at once. Where folders cannot be exchanged, a folder whose name is used
again changes [through a switch](a-folder-leaves-its-name-on-nfs.md).
A leader that raises in a step in which it took the state waits up to 2 s to hear whether it was evicted.

## Attack

Four processes saved and rotated in every step, as a file, a folder and a merge, with names given through a link, with `..` and as absolute
paths. Ranks 0 and 1 were killed or frozen at random, 41 times in 1,600 steps, and 55 warnings told of a save or a removal that began again. No confirmed save was missing or stale.
**Found and fixed:** [the launcher forgave a leader that had spoilt a file](launcher-excuses-what-the-others-cannot-know.md). It still exits 0 if that leader
is killed before it learns of its eviction. **Fixed since:** [a whole job's death in a merge](a-merge-is-left-half-done.md).

The proof above does not hold for `torch.save` to a path, whose name ringsum is now told (`before_torch_save`). Left to try: send that write through
a draft that is fenced by its round, as `lone_saves.write_into` does.
