# Sampling cuts short the cache that an evaluation's `Stream` fills as it yields, so every score is of a few items

**Open.** A fix caused it.

**Found by.** An independent attempt to break the latest fixes.

**Cause.** By reading, the sample reads one batch and drops the generator.

**Fix.** None has been tried.

**Test.** None yet.
