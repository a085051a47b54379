# A generator without gradients lost Accelerate's place

**Fixed.** A review of the frameworks' fixes, with runs of real jobs, found it.

**How it showed.** The batches passed through a generator under `torch.no_grad()`. A resume began the epoch again, which then had 80 samples for 48.

**Cause.** The fix of [a look at the data](a-look-at-the-data-moved-accelerates-place.md) took every pass without gradients for a look.

**Fix.** Such a pass is followed too. On a resume it is a look only if the checkpoint's pass was read with gradients.

**Cost.** The key `reads_with_grad` in a checkpoint. One without it loads.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerate_keeps_the_place_of_batches_that_are_read_without_gradients`.
