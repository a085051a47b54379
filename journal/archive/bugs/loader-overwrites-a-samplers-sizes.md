# The Loader wrote a sampler's first sizes back in every epoch

**How it showed.** With no fault, a sampler that packs anew in `set_epoch` had later epochs cut to the first one's
number of batches.

**Cause.** To name another rank's batches the reader set the sampler's rank and sizes, and afterwards put back those
from when it was made.

**Fix.** Sizes are set only for a checkpoint of another number of workers, and just what was replaced is put back.

**Test.** `test_a_samplers_sizes_may_change_with_the_epoch`, in `tests/pytorch/test_right_data.py`.

**Cost.** A sampler with `set_epoch`, derived sizes and no `epoch` attribute resumes on another number of workers at the
same share of the epoch, with a warning, and no longer claims to be exact.

**Attack.** Read, and no way round it was found. No variant was run for it alone, only random scripts under random
faults.
