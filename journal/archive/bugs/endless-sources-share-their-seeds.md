# The endless sources of a mix shared their seeds

**Fixed.**

**Found by.** A model that read the code.

**How it showed.** Each was called with the same seeds, though none is to be given twice.

**Cause.** They followed only from the job's seed.

**Fix.** A mix adds an offset for each such source but its first. The listed units stay, so checkpoints resume.

**Cost.** None.

**Test.** `test_the_endless_sources_of_a_mix_are_given_different_seeds`.
