# An evaluation ended a job whose adapters merge

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** Layers that merge in `eval()`, as loralib's do, ended the job at its first evaluation, blaming the score.

**Cause.** Merging and unmerging rounds the frozen weight, inside the span that must change nothing.

**Fix.** The frozen weights of a layer with its own `train`, and of its plain children, get their bits back after an evaluation's round. A trial at the start could not find such layers, since an adapter starts at zero.

**Cost.** A copy of those weights during each round of an evaluation.

**Test.** `test_an_evaluation_leaves_the_bits_of_a_layer_that_merges_its_adapter`
