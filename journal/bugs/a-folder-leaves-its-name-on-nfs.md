# On NFS a confirmed folder is missing for a moment of its second save

**How it showed.** In the check of the promises, with the exchange of folders turned off, a writer was killed between two
renames, and `best` did not exist until its successor had saved it again. If the whole job dies there, it stays missing: a script
that looks for it starts from step 0, and its next save of that name deletes the old one, which lay in the hidden draft.

**Cause.** A link cannot be renamed over a folder, so `Draft._swap` first moves the folder away. Later saves swap one link for another.

**Fix.** **Open.** None has been tried. The first save could publish a link where an exchange inside its draft fails, at the price
that every folder saved on NFS is a link.

**Test.** Expected to fail: `test_a_confirmed_folder_never_leaves_its_name_where_folders_cannot_be_exchanged`.

**Cost.** None.
