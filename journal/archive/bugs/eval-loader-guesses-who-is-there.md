# EvalLoader left out the share of a worker that was gone

**Fixed.** A loss after the last gather is [another bug](a-validation-loses-a-reader-before-its-sum.md).

**How it showed.** It read 300 of 400 samples after a refused step, and 200 when a second worker died after the last
step.

**Cause.** It took the last step's ring for those who would validate, and all ranks if that step was refused.

**Fix.** The workers gather who is there and what each has read, until every share has been read by one that is still
there.

**Test.** `test_a_validation_reads_the_share_of_a_worker_that_is_lost_in_it`, in `tests/pytorch/test_right_data.py`.

**Cost.** Iterating it is a collective: two small gathers, and one more for each loss. A worker that returns while
others read its share again only listens to collectives until the next step, since its sum would count twice.

**Attack.** Tried: a validation before the first step, two of them zipped, persistent loader processes, a sum after each
batch, a look at the first batch on all workers and on rank 0 alone, and two losses in one validation, the second while
the first's share was read. Each read the whole set once.
