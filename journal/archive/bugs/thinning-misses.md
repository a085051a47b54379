# A save was thinned though no run had gone on from it

**Found by.** An independent attempt to break the latest fixes. Reading found the third way.

**How it showed.** A script put its best weights back, by `copy_` or with their `ringsum_state`, and then saved a copy of later ones. Or it saved a copy of its best weights at the end.
A run that began with the weights that the model had had then saved over that file, and three restarts later the kept copy was gone.

**Cause.** A [label](../../bugs/each-restart-keeps-one-more-save.md) tells which weights the model had, and not which the script saved.

**Fix.** The file is read. It is outgrown only if it also holds 16 values from the middle of each of the three largest tensors that this run began with. A converted or compressed save does not, and so stays.

| also weighed | why not |
|---|---|
| Never thin | Restarts fill the disk in plain use. |
| The step in the label | A script that resumes from weights alone would fill the disk, and two names that are saved in one step would still be confused. |
| The file's bytes, and no label | It needs no extended attributes. But a `last.pt` that also holds the best weights would be thinned after a rollback to `best.pt`. |

**Cost.** A restart's first save of a name reads the old file as far as those tensors. A name that holds no weights, such as an optimizer's own file, is no longer thinned.

**Test.** `test_a_save_that_lacks_the_weights_of_a_later_run_is_not_outgrown`.
