# A switch inside another lost a subfolder's files

**Fixed.**

**How it showed.** In an attack on [the switch](a-folder-leaves-its-name-on-nfs.md), by random series of saves that die at a rename. A job died in a
folder's save, and then in a save of its subfolder. The folder's next save deleted the subfolder's files. With the two deaths the other way
round, the subfolder's next save raised `KeyError`.

**Cause.** The inner switch's old files were links through the outer one. That was settled first, did not see that they still led through it,
and went with the files' last links. An outer switch also took an inner one for ordinary files, and put links in their place.

**Fix.** The switches in a folder's subfolders are settled first, the deepest first, before the folder's own is settled or a new one is made.

**Test.** `test_a_death_in_a_folders_save_and_one_in_its_subfolders_lose_no_file` and
`test_a_death_in_a_subfolders_save_and_one_in_the_folders_bar_no_later_save`.

**Cost.** A few more listings of each subfolder that a switch changes.

**Attack.** **Found and fixed:** the search for inner switches went into a dead writer's draft, and found one there that was half built and had no plan. Every later save that
held that subfolder then raised `FileNotFoundError`. Drafts are now passed over (`test_a_death_while_a_subfolders_switch_is_built_bars_no_save_of_the_folder`).
After that, 400 random series of up to five saves at three depths, which died at a link, a new folder or a rename, never read as anything but one save. In 41 of them a save of a whole
folder raised `FileExistsError`, and changed nothing. In the three that were looked at, it held the dead draft of a subfolder, which the error names.

That fix was attacked in turn, by 2,872 pairs of deaths in a folder's save and its subfolder's, in both orders. The first came at every rename, link and new folder, and the second at every third. Each left the subfolder as one save, and barred no later merge.
