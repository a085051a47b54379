# Under the frameworks, a random sampler gave the workers overlapping shares

**Fixed.** A tester of the clients found it.

**How it showed.** With a `SubsetRandomSampler`, or a `BatchSampler` of a `RandomSampler`, an epoch had 127 to 143 distinct samples of 180.
Under Accelerate that needed no fault if the workers' seeds differed. Under Accelerate, Trainer and Lightning it lasted for good after one restart.

**Cause.** Each worker takes its part of an order that it draws itself. Accelerate sends rank 0's generator before each pass, which we left out.
And a restart puts a generator out of step. A plain `Loader` refuses such samplers, but under a framework that check was never made.

**Fix.** Accelerate's generator is sent once. If a framework's samplers are then seen to be in step, each pass is drawn in a child
whose generators are seeded by the first worker's seed and the epoch (`torch/drawing.py`). Any worker can then name any batch. The seed is in
the loader's state. One that no seed makes repeatable, or whose order no seed changes, is refused. The check leaves out each pass's last batch,
whose padding hid a short epoch's split.

Accelerate also gave every worker every batch of a plain loader with `batch_size=None`. It raises for that under DDP, and now does here if the workers have the same rows.

**Test.** `test_a_restart_has_the_others_order_of_a_random_sampler`, `test_a_sampler_that_goes_by_a_hidden_count_is_refused` and
`accelerate_shards_one_random_order`, in `tests/pytorch/test_own_loaders.py`.

**Cost.** Such a sampler's order is not DDP's, but for the first epoch of one with a fresh generator of its own. Each pass takes a fork, and what the sampler
writes to itself in it is not kept. Making the loader takes six more passes. A sampler that draws with replacement is left as it was.

**Attacked.** `SubsetRandomSampler`, `WeightedRandomSampler`, lhotse's samplers and a stream with a generator were right through a restart, and the first through a resume
on fewer workers. A tester of this fix found that [a sampler's count stood still](a-drawn-samplers-count-stands-still.md).
