# A state of 0.1.0 in which a worker lagged repeated samples

**Found by.** A resume of checkpoints that the real 0.1.0 had saved after a freeze.

**How it showed.** With a stream for each rank, 56 to 64 of 240 samples counted twice, with no warning, and `loader.lost` was 0.

**Cause.** The upgrade sent every worker back to the laggard's place. It warned only if the lanes that were still going differed.

**Fix.** Such a state lists the batches that had not counted, and the rest of that epoch is made of those alone. A later save in that epoch keeps the list, under `owed`.

**Test.** `test_each_lane_goes_on_from_its_own_place_also_after_a_second_resume`.

**Cost.** Workers whose lanes had ended run on spare batches until the laggard's has.
