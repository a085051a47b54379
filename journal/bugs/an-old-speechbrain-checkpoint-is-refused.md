# An old SpeechBrain checkpoint was refused

**Fixed. A fix caused it, and it was never released.**

**Found by.** An existing test.

**How it showed.** A checkpoint from before lockstep has one ring for two modules. Its resume said that it was of another model. The other workers said so too, when they had only lost that one.

**Cause.** [Each ring now loads its own key](one-more-ring-drops-every-owed-sum.md), and any error of a load was taken for a misfit.

**Fix.** Where the rings differ in number, a state with other weights is left out, aloud if it held anything. Other errors pass through.

**Cost.** None.

**Test.** `test_a_checkpoint_from_before_lockstep_resumes_at_its_place`, `test_a_load_that_meets_a_lost_worker_says_so`
