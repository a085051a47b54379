# Trainer's lengths ignored the script's sampler

**Fixed.** A count of each class's samples found it.

**How it showed.** A weighted sampler was dropped in silence, and a rare class had 10% of the samples for 51%.

**Cause.** Trainer's integration lacked the others' check.

**Fix.** It is refused before training, and a sequential sampler is not shuffled.

**Cost.** None.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `trainer_refuses_lengths_with_a_sampler_of_the_scripts`.
