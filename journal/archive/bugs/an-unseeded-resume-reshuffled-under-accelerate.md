# Under Accelerate, a resume with no seed reshuffled an epoch of `lengths=` or `use_seedable_sampler`

**Fixed.** A tester's kill of a script that sets no seed found it.

**How it showed.** With `lengths=`, the resumed epoch had 113 distinct samples of 160, with a warning.

**Cause.** Both samplers take `torch.initial_seed()`, which differs in each launch. A checkpoint left out a sampler's numbers that had never changed, as settings.

**Fix.** Under Accelerate the checkpoint always keeps that seed. A given `data_seed` is still a setting.

**Cost.** A resume that sets another global seed keeps the old orders, as it does with a plainly shuffled loader.

**Test.** `test_a_script_ends_alike_from_each_of_its_checkpoints`, the cases that end in `no_seed`.
