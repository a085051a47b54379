# A save overwrote the checkpoint that its name led to

**Fixed** for what `save` has written. **Given up** for a file with no mark. **Given up** too for a link to another run's link in two cases, and for a launch's own link to a volume in two, all told below. Found by a tester of [the fix that caused it](a-save-replaces-a-link-to-a-volume.md).

**How it showed.** A save to `out/best.pt -> ../steps/9.pt` overwrote step 9, which had been confirmed. A merge did so through any link.

**Cause.** Every link out of its folder was taken to say where to save. A save's mark did not say under which name it had been made.

**Fix.** The mark now holds the save's path or, if it followed a link, that link's name. A link is not followed to a save of another name. It is replaced, like `last -> step-9`.
If it leads to another file system, that might leave the result on a container's disk, so the save raises and keeps its draft. So does a merge that would replace such a file.
A save that was moved to a volume, and linked from its old path, is still followed.

**Test.** `test_a_save_spares_a_checkpoint_in_another_folder_that_its_name_leads_to` and those after it, and `test_a_link_is_followed_to_what_any_call_has_saved_through_it`.

**Cost.** A job that is given a link to a volume raises at its first save if an earlier job saved there by the volume's own path, or an earlier build did. With no extended attributes the mark
says only whether a link was followed. There it also raises if the save was moved and linked, or if the linked folder holds a file that was saved by itself.

**Given up.** A file with no mark is overwritten, as by `torch.save`. It looks just like the old model on a volume, which the user wants replaced
(`test_a_save_spares_a_file_of_the_scripts_own_that_its_name_leads_to`). It was tried to follow no link to a file without a mark. That test passed, but a save to `out/model -> volume/model` then replaced the link in silence, and left the old model on the volume.
The two scripts make the same call, at the same link to the same bytes.

**Attacked.** Links to files and folders, on the same file system and another, were followed through resumes, plainly and under Accelerate. **The fix has a new fault.** A file that is saved below a linked folder is marked
with the launch's own path. A later launch in another folder, with the same link, takes the whole folder for another's. On the same file system it replaces the link in silence, and the store keeps the old model. On another it raises.

That is fixed. A file counts as the link's own if it was saved through a link of the same name. The tester's script is OK: `test_each_launch_may_have_its_own_link_to_one_volume`.

**Attacked again. That fix has a new fault.** A run saves the file `first/ckpt/model`, and another saves a folder at `second/ckpt`, which links to `first/ckpt`.
If the paths go through any linked parent, or `first` has been renamed, the checkpoint of the first run is overwritten. Before, it was kept. A checkpoint that was saved as a whole folder is still kept.

That is fixed too. A mark now says which folders on its path were links when it was saved, so nothing is guessed later: `test_a_link_to_another_runs_folder_of_the_same_name_is_not_followed`.

**Attacked again. One gap is left.** If both runs lie below a link that is itself named `ckpt`, a save to `ckpt/second/ckpt`, which links to `ckpt/first/ckpt`, overwrites the first run's checkpoint, as at 027e0adf.
The mark's test matches any folder on the path. Below a link of another name it is kept.

The case of a link above both runs is fixed: the rest of the mark must be the file's path inside the target.

**Attacked again. That has a cost.** A marked file that was renamed on the volume, or copied by `shutil.copy2`, now counts as a save of another name. A later launch with its own link replaces that link in silence, and the volume keeps the old model. A merge raises.
And as before, if `first/ckpt` is itself a link to a volume, a save through `second/ckpt -> first/ckpt` overwrites the marked files of the first run.

Both were fixed where the mark names the earlier link, by two rules. The first was later undone: if that link still leads where ours does, the file is ours under any name, also in a merge.
The second stays: if ours leads to that link itself, the file is another run's (`test_a_link_to_another_runs_link_is_not_followed_to_its_saves[file]`). With both, the tester's five cases were right.
The cost of the second: a launch that means to go on through an earlier launch's link has its own link replaced, or raises in a merge or on another file system. It should link to the volume.

**Attacked again. That fix had a new fault.** The earlier testers' scripts and the link tests passed, also under Hugging Face. But if the first run's folder was moved from its volume to where its link had been,
a merge through `second/ckpt -> first/ckpt` overwrote its checkpoint, and so did a whole save if the file was renamed. Before, both kept it.
That is fixed, and that tester's script is OK: `test_nor_to_a_folder_that_has_been_moved_to_where_that_link_was`.

**The first rule is undone.** A merge through a copy of another run's link, as `cp -a` makes, overwrote that run's files, where at 7b28d768 it raised. Both were run.
That rule lost a checkpoint, and the bug that it had cured lost none.
Test: `test_a_merge_through_a_copy_of_another_runs_link_spares_its_saves`. A save of the whole folder through such a copy still replaces files that were not renamed, as through any launch's own link.

**Given up**, for these cases, each with an expected failure.

- *What the first rule had cured.* A launch with its own link to a volume replaces the link if a file there was renamed, and its merge over an earlier launch's file raises.
  A launch's own link and a copy of another run's are the same link to the same files, and the first wants them replaced while the second wants them kept. The rule was the attempt.
  `test_a_file_that_is_renamed_on_a_volume_costs_no_launch_its_link[stays]` and `test_a_launch_may_merge_through_its_own_link_over_an_earlier_ones_file` are expected to fail, as they do at 7b28d768.
- *The earlier launch's link has gone, and a file was renamed* (that first test's case `[goes]`). It was tried to trust a mark whose link no longer exists. That case passed, but a run below a linked parent named `ckpt`, since removed, then had its checkpoint overwritten, which is worse.
- *The first run saved the whole folder through its link* (`test_a_link_to_another_runs_link_is_not_followed_to_its_saves[folder]`). That mark holds only the link's name. It was tried to trust no such mark through a link to a link.
  That case passed, but launches that share one link to their volume then lost theirs (`test_launches_may_link_to_one_link_that_leads_to_their_volume`). A mark that holds more was not tried.
- *A link to the link of a run whose folder has been renamed* still overwrites that run's files, as at 7b28d768. The mark names the old path, which our link does not go through, so the files pass for an earlier launch's.
  The attempt took them for another's if the mark's link has gone and ours leads to a link. That passed the test. But launches whose own folders are cleared, and which link to one shared link, look
  the same. The second one's save then replaced its link, and was lost with its folder. It was undone. `test_a_link_to_the_link_of_a_renamed_run_is_not_followed_to_its_saves` is expected to fail.

Another tester read the change for a merge through a copy of another run's link, and reran its four cases. The first run's save was kept in all. No new case was run.

**`accelerator.save()`, `save_model()` and `save_pretrained` followed every link**, as they do under DDP. That is fixed, by the same test of the mark. The first replaces a link to a save of another name, or raises if that is
on another file system. The other two write into a folder, and so raise as a merge does. A draft that is refused is kept, and the error names it. Test: `test_a_lone_save_spares_a_checkpoint_that_its_name_leads_to`.
By reasoning, they now have the costs and gaps above. What `save_model()` and `save_pretrained` themselves write has no mark, and is still overwritten through a link.

**A tester of the saves** compared that with d4c1f8f, on two workers. Two launches, each with its own link to one volume, on the same file system and on another, made all four kinds of save as before. Three scripts differ.
A `save_model()` through a launch's own link is refused if an earlier launch wrote that same file with `accelerator.save()`. That is **open**, as it is for a merge: `test_a_launch_may_save_its_model_through_its_own_link_over_an_earlier_ones_file` is expected to fail.
The other two are as meant, and cannot be told from the bug. `save_pretrained("latest")` is refused if that leads to a folder of `save_state()`. `accelerator.save()` replaces, in silence, a link to a file that was saved by the volume's own path, and the old one stays there.
The fix stays, since each of these keeps both the old save and the new.
