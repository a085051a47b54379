# The status says STEPPING while no step is made

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** No worker had read any data for 30 s, and the last commit was "0.0 s ago".

**Cause.** Rounds that summed nothing counted as commits.

**Fix.** A round that was to train counts only if it has a gradient. After three empty ones and 3 s the state is WAITING, with a finding.

**Cost.** None.

**Test.** `test_rounds_that_sum_nothing_are_not_taken_for_steps`.
