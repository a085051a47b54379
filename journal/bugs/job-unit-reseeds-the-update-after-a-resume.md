# `job.unit` reseeds the update after a resume

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** An update that called `job.unit` and then drew random numbers differed between workers after a resume.

**Cause.** Listing an epoch seeded the global generators.

**Fix.** Listing puts the generators back.

**Test.** `test_listing_an_epoch_leaves_the_generators_as_they_were`.
