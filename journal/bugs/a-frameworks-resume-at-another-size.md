# A framework's resume inside an epoch, on another number of workers, repeats and misses samples

**Open.** A reading of the guide found it.

**How it shows.** The rest of that epoch has some samples again and lacks others. It warns.

**Cause.** Lightning and Trainer go on from their own counts of batches and steps, which stand for other samples at another size. A stream's parts change too.

**Attempt.** None was built. Scaling Lightning's count would serve a `DistributedSampler`, but moves its validations and its accumulation.

**Test.** `test_lightning_ends_its_epoch_whole_on_fewer_workers`, expected to fail.
