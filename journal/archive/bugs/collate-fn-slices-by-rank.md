# A collate_fn that keeps a rank's part of each batch lost the rest

**How it showed.** With `batch[rank::4]` in the `collate_fn`, a quarter of the samples was trained on, while `counted`
listed all.

**Cause.** The loader looked the same on all workers, so its batches were dealt out, and then cut again.

**Fix.** Each first worker loads one batch in two forked children, the second with another first sample. If that changes
the batch on some workers, and not on at least as many others, the Loader raises and names `is_whole=False`.

**Test.** `test_a_collate_fn_that_keeps_a_ranks_part_is_refused`, in `tests/pytorch/test_right_data.py`.

**Cost.** With a `collate_fn` of the script's own and no `is_whole=`, making the Loader loads two batches, for 10 s each
at most. Whatever that does outside the process, such as writing a file, is done. A function that fails there, or draws
from the system's randomness, is not seen through.

**Attack.** A `collate_fn` that cuts the batch in chunks on three workers was refused. One that sorts the batch and then
slices it was not, since a new sample moves all the others. A second trial now has the others all alike, which costs two
more children: `test_a_collate_fn_that_sorts_and_then_keeps_a_ranks_part_is_refused`, in
`tests/pytorch/test_right_data_variants.py`. The check is still a trial: by reading, one that pads or mixes the whole
batch before it slices may pass.
