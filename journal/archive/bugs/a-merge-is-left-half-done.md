# A whole job's death left a merge half done

**Fixed.**

**How it showed.** A lone writer was stopped between two renames of a save with `merge=True`. The folder then held one file of each save.

**Cause.** The entries were renamed one by one, since the folder may be a mount or hold files that are in use. Only a next writer completed them.

**Fix.** A merge of several entries goes through [a switch](a-folder-leaves-its-name-on-nfs.md), which one rename turns. The folder
itself never moves, and entries that the save does not name are not touched. So it may be a mount or the working directory, and hold
other checkpoints and open logs. To build the merged folder aside and exchange it would work for none of those, nor on NFS.

**Test.** `test_a_job_that_is_killed_in_a_merge_leaves_one_whole_save`, and `tests/test_folders_in_place.py`.

**Cost.** As for the switch. On a file system without symbolic links, a merge of several entries now raises `SaveFailed` before it
changes anything, and keeps its draft. So does one that would put a folder in the place of a link.

**Attack.** As for [the switch](a-folder-leaves-its-name-on-nfs.md).
