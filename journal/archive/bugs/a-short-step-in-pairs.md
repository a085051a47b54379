# A short step miscounted its batches if a pass took several

**Now.** Ended by [the rule for a step's batches](../../a-steps-real-batches.md): no repeat fills a step.

**Found by.** An independent attempt to break the latest fixes, and then a sweep of loops: 2 to 6 batches a step in 12 groupings, read lazily, one ahead or all at once, in a run's first step or a later one, with Ctrl-C in each pass.

**How it showed.** A real batch was lost, counted twice, or had too little weight beside other workers'. 328 loops of the sweep were wrong in silence, 36 of them with a pass for each batch and Ctrl-C in a run's first step.

**Cause.** A pass of several spare batches was counted as one. A loop whose first pass took two was taken for one that reads ahead. A repeat after Ctrl-C was seen only by comparison with a full step.

**Fix.** The weight follows the number of batches that are summed. At the last pass, when their number is known, the step is refused unless what was left out fits it. In a first step, the first pass shows how often the script calls the wrapper.

**Cost.** An interrupted first step whose passes take several batches now raises, as later ones did. No loop without Ctrl-C that was right is refused.

**Still open.** 18 loops of the sweep, which all read ahead and have passes of unequal sizes. One batch and then two, read one ahead, makes the same calls as two and then one, read lazily.

**Test.** `tests/pytorch/test_short_steps.py`, of which one case is expected to fail, and `test_a_short_step_counts_its_real_batch_if_passes_take_unequal_numbers`.
