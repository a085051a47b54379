# On NFS a confirmed folder was missing for a moment of its second save

**Fixed.**

**How it showed.** In the check of the promises, with the exchange of folders turned off, a writer was killed between two
renames, and `best` did not exist until its successor had saved it again. If the whole job died there, it stayed missing: a script
that looked for it started from step 0, and its next save of that name deleted the old one, which lay in the hidden draft.

**Cause.** A link cannot be renamed over a folder, so `Draft._swap` first moved the folder away.

**Fix.** A real folder now stays where it is, and its files change in one step, through a switch (`switches.py`). Hard links to the
old and the new files go into a hidden folder inside it. Each name becomes a link through the switch's `current`, one rename turns
that from the old files to the new, and each link is then replaced by its file. At every moment the names read as one save, and no
file's last link goes before the switch has turned. The next save settles a switch that it finds, whichever way that points. Every
change is still a rename into or out of the attempt's draft, so the fence holds. A name that is the script's own link is swapped as before.

The design was to make every reused name a link. That cannot help a name that is a real folder already, and the first save cannot
know that its name will be reused. So every checkpoint on NFS would have been a link, which `mv`, `tar` and `rsync -a` carry off without its data.

**Test.** `test_a_confirmed_folder_never_leaves_its_name_where_folders_cannot_be_exchanged`, and `tests/test_folders_in_place.py`,
which kills two writers in a row at every rename. The case `link` of
`test_a_writer_that_is_lost_at_any_point_and_wakes_later_changes_nothing` stalls one before each action. None has run on real NFS.

**Cost.** About ten calls to the file system for each file, and three copies of it where there are no hard links. After a whole job's
death the folder may hold links until its next save, dead ones among them for files that only one of the two saves has.
A name that is a folder in one save and a file in the other raises `SaveFailed`.

**Attack.** Thousands of random series of five saves, most of them killed at a rename: whole, merged, of a subfolder, of one file, through a link, by
`write_into`, and removals. **Found and fixed:** [a switch inside another](a-switch-inside-another-loses-files.md). A dead writer's draft of another name
inside the folder makes a whole save raise, and names the draft.
