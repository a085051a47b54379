# Each restart kept one more save, without bound

**Open.**

**Found by.** A review of [the fix that caused it](../archive/bugs/a-fourth-launch-destroys-a-save.md).

**How it showed.** Five restarts that each resumed left five hidden copies of `last.pt`. A hundred restarts at 14 GB would take 1.4 TB.

**Cause.** ringsum does not see which file a script loads, so it kept them all.

**Fix.** Each saved file gets the digest of the model's weights in an extended attribute, with its own size and time. A run that began with those weights has gone on from that save, and of such saves the last three are kept, as in 0.2.0. All others stay. A save that follows a load of other weights gets no label, since it may hold later ones.
A file beside each save would work on any file system, but would litter folders, and be parted from its save by a rename.

**Cost.** One digest of 64 values a tensor at a run's first pass, and one at each save.

**Still open.** Every copy still stays without extended attributes, under `join`, in a framework's sharded folders, and for a name that no run resumes from, such as `best.pt`. So does a file that [does not hold the weights as they are](../archive/bugs/thinning-misses.md).

**Test.** `test_restarts_that_resume_do_not_fill_the_disk_or_push_another_runs_save_out`. `test_restarts_do_not_fill_a_disk_that_has_no_extended_attributes` sets `RINGSUM_KEEP_REPLACED`, which bounds them on any disk. `test_restarts_do_not_each_keep_one_more_save_without_extended_attributes` does not, and is expected to fail.
