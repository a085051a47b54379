# A sampler that counts its own passes fell out of step

**Fixed**, under a framework also for passes that are short or share few samples.

**How it showed.** After one restart, that worker's share overlapped the others' in every later epoch. After a stall
over an epoch's end, it raised `Diverged`.

**Cause.** A worker that is restarted or late does not make the same passes over its sampler as the others.

**Fix.** A count that is kept in `epoch` is set to the job's after each epoch and each load. A sampler whose ranks'
samples meet only across passes, by a count or generator that cannot be set, is refused when the Loader is made.

**Test.** `test_a_sampler_that_counts_its_own_epochs_has_the_jobs_count_or_is_refused`, in
`tests/pytorch/test_right_data.py`.

**Cost.** Such a hidden sampler must take its order from `set_epoch`, or say `is_whole=False`. The integrations always
give `is_whole`, so it is not refused there. The state has a new key, `last_order`.

**Attack.** A worker that restarted between two epochs got the job's count, on 2 and 3 workers. The refusal was a new
bug: workers that each draw a few samples of many, by themselves, were taken to be in step in about 1 start of 25. The
sketches are now twice as long, and more must be in common: none of 600 since.
`test_samplers_that_draw_by_themselves_are_not_taken_to_split_the_data`, in `tests/pytorch/test_right_data_variants.py`.
Samplers that are in step, and cover only a small part of the data in a pass, are now more often let through.

**At first given up: passes that share few samples.** With 98 of 9,800 in each pass, under Lightning's wrapper, a restart in the second epoch drew the first one's batches:
`test_a_restart_does_not_repeat_the_first_pass_of_a_sampler_that_draws_few_of_many`. The attempt dropped the allowance for chance from `_are_in_step`. That test still failed, since such passes have
next to nothing in common, and samplers that draw by themselves were again taken to be in step, in two cases of their test. It was undone.

**Short passes.** The same allowance lets through a sampler that draws 64 of 96 for three workers and keeps its place, by up to 28 seeds of 200. Under Accelerate, after one restart, a pass then had 50 different
samples of 64, at exit 0: `test_a_sampler_with_short_passes_is_refused_by_an_unlucky_seed_too`.

**Both are fixed**, with no allowance for chance. Where Accelerate's or Lightning's wrapper cuts a random sampler, each worker also draws rank 0's share in a child. If all get the same batches, and no sample is seen in two shares,
they split one order. Such a sampler is then given a seed for each epoch, or refused if it keeps state. Both tests pass, and the second's sampler was refused by 25 seeds of 25.

**Cost.** One more pass in a child when the loader is made. A sampler that draws few of many has other batches than under DDP. One whose generator cannot be seeded, as in a closure, is now refused, as it was with long passes.
By hand, under both wrappers, a `WeightedRandomSampler` of full length, samplers with a seed for each worker, and one with a fresh generator for each pass were treated as before.

**Attacked.** A tester of the fix ran three processes with one seed under Accelerate, before and after it. A `RandomSampler` and a `WeightedRandomSampler` that draw few of many went on after a kill.
A sampler that keeps a cursor is now refused, as is meant. An endless one with no `len()` still runs.

**Open, and new with that fix.** Each of these ran before it with no fault. A sampler that draws few of many by a generator of its module is refused. `RandomSampler(data, True, 10**10)` over a billion samples has its whole pass
listed, and ran out of the 3 GB that it was allowed. A pass of ten million samples, in batches of two, took 30 s for 21 steps before, and 186 s now, on a busy machine.
The fix stays, since these are a small part of the samplers that it helps. No other was tried. Expected to fail: `test_a_sampler_may_draw_few_of_many_by_a_generator_of_its_module`, `test_a_random_sampler_may_have_a_pass_that_no_memory_holds`.
