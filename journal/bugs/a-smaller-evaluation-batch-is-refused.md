# A smaller batch for an evaluation was refused

**Fixed. A fix caused it, and it was never released.**

**Found by.** A test of the fixes to saves, on real processes.

**How it showed.** Only `max_duration` of an evaluation changed, and the resume said that its data had other items.

**Cause.** The [digest of an evaluation's data](a-resume-takes-other-validation-data-in-silence.md) covered the sizes of its batches.

**Fix.** It leaves those out.

**Cost.** Other durations alone, with the same items, are not noticed.

**Test.** `test_an_evaluation_may_resume_with_smaller_batches_by_duration`
