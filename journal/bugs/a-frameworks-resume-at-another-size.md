# A framework's resume inside an epoch, on another number of workers, repeats and misses samples

**Now.** Stock Trainer does this too. By [the rule for a framework's resume](../the-frameworks-resume-is-its-own.md), ringsum goes on at a plain shuffle's sample, or refuses.

**Partly fixed.** A reading of the guide found it.

**How it shows.** The rest of that epoch has some samples again and lacks others. It warns.

**Cause.** Lightning and Trainer go on from their own counts of batches and steps, which stand for other samples at another size. A stream's parts change too.

**Fix.** With a plain `DistributedSampler`, Lightning's count is scaled to the new workers and batch size, as Accelerate's was already.

**Left.** Other samplers and streams, whose order depends on the size, and less than one step's samples where the sizes do not divide. Trainer's schedule and its end go by its step, so that was not scaled.

**Cost.** One number in a checkpoint.

**Test.** `test_a_shuffled_epoch_ends_whole_on_fewer_workers`, whose case `transformers` is expected to fail.
