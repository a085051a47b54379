# At another size, Lightning skipped twice in a sampler that keeps its place

**Fixed.** A reading of the code found it.

**How it showed.** The script loaded its sampler's place on another number of workers, and the resume left out as many batches again.

**Cause.** A mark has no digests at another size, so nothing showed that the pass had not begun again.

**Fix.** If the script has a hook that saves state, and the sampler is not a plain `DistributedSampler`, such a resume is left to Lightning.

**Cost.** A script whose hook saves something else reads the epoch's first batches again, as under DDP, with a warning.

**Test.** `test_lightning_leaves_a_samplers_own_place_alone_on_fewer_workers`.
