# Accelerate refused a loader that had not begun

**Fixed.** A kill in the first of two stages found it.

**How it showed.** Every restart raised `Unsupported` at the second stage's `epochs()`.

**Cause.** A loader with no place was taken for one whose place is unknown.

**Fix.** It is at its start, if another loader has a place or no step has been made.

**Cost.** None.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerate_resumes_before_a_loaders_loop_has_begun`.
