# A restarted rank 0 deleted what the job had saved

**Fixed** for Python's own calls, and for `rm` and `mv` on a command line. **Given up** for what else other programs do.

## How it showed

A script cleared its folder when it started. Rank 0 was restarted, ran that line again, and deleted a confirmed `best.pt`. The job exited 0.

## Cause

A restarted worker runs the whole set-up, and nothing knew which files were the job's.

## Fix

Each worker publishes the names of the job's saves, ahead of the log of its set-up. From `import ringsum` to the top of its loop, an audit
hook (`keeping.py`) stops a restarted worker at those names. Before it has joined, it asks the job only when a file is about to be lost. A
deletion raises `FileNotFoundError`, as it would have in the first set-up, so a script that allows for that gets in. A move or an
overwrite raises an error that says which guard to add. A checkpoint that the script wrote itself is known by its format, and by
being later than the job's first step. It is kept only from deletion, since a set-up may rightly write its own files again.

The hook also hears of `os.system` and `subprocess`, and `commands.py` reads their command lines for `rm` and `mv`, through `sh -c`, `cd`, variables and patterns. If one names a save, the call raises and runs nothing.

**Given up** for a script of another program, native code, and lines before the import. No audit hook hears of those, and Landlock cannot be lifted once the set-up is over. To hold a hard link to each save, and put
back what has gone, needs a place on the same file system that the program will spare, and `rm -r` of the run's folder may leave none that the user can write to. It would not undo a write in place, nor save a draft that is being
written, and would bring back what the job had meanwhile rotated away. A prototype, which linked each save into the folder above at the first program and put back what had gone, bore that out.
It undid `rm -rf` of the saves' folder. It lost the save when the folder above went too, when the program truncated the file, and when the restart died before it had put anything back. It also did harm of its own:
it put an older `best.pt` in the place of one that had been saved since the link, which hid that loss, and after a harmless program it brought back a checkpoint that the job had removed.

## Test

`test_a_restarted_rank_0_does_not_delete_what_the_job_has_saved` and `test_a_restarts_set_up_destroys_no_save_by_any_of_pythons_calls`.
Also `test_a_restart_deletes_no_checkpoint_that_the_script_wrote_itself`. `test_a_restart_runs_no_command_that_names_a_save_for_removal`, `test_a_restart_deletes_no_save_through_another_program`.
Expected to fail: `test_a_restart_deletes_no_save_through_a_script_of_another_program`.

## Cost

A restart whose set-up insists on deleting a save fails until the line is guarded, and so does one with an `rm -f` of it, even in a branch that the shell would not take. Every worker has an audit hook, which returns at once
after its set-up, and asks the store once if its set-up replaces a file before it joins. The published log begins with a line of JSON.

## Attack

A restart in a second stage, and set-ups that use temporary folders and `save_alone`, came out right. **Found and fixed:** [deletions that got past the
hook](a-restarts-deletions-get-past-the-keeper.md), and [ordinary lines that it refused](the-keeper-refuses-a-restarts-own-files.md). By reading: Trainer's
`save_model()` publishes no names, so only its weights are kept, as a checkpoint of the script's own.
