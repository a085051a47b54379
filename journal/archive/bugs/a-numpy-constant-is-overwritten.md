# A resume overwrites a constant array that the state names through `torch.from_numpy`

**Found by.** An independent attempt to break the latest fixes.

**How it showed.** After a resume, the first stage's array held a later stage's values.

**Cause.** Its storage is freed while the array lives, so it passed for no constant.

**Fix.** A first tensor whose memory is borrowed, and that the saving job had let go, [gets memory of its own](../../loading-a-scripts-objects.md) before it is filled.

**Cost.** If a task replaces such a tensor for two holders, and `state_dict` gives only a view of it, the other holder is cut off, as under `torch.load`.

**Test.** `test_an_object_goes_on_after_a_load_as_if_unbroken`, cases `StagedArrays` and `FromAnArrayAndReplaced`.
