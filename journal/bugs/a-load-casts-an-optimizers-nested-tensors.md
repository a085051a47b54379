# A load cast an optimizer's nested tensors

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** Float32 statistics in a list, beside bfloat16 weights, came back as bfloat16. A restarted worker differed, and left.

**Cause.** PyTorch's cast was undone only for tensors directly under a key.

**Fix.** It is undone at any depth, and for sparse tensors. A string in the state, which PyTorch's load garbles, is put back too.

**Cost.** None.

**Test.** `test_an_optimizers_statistics_come_back_as_they_were_wherever_they_lie`
