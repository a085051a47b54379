# A drill passes a score that differs

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** Two evaluations logged one name in one step. The first one's value differed after the resume, and the drill exited with 0.

**Cause.** A later record overwrote an earlier one.

**Fix.** It compares all values of each step and name.

**Cost.** None.

**Test.** `test_a_value_that_differs_is_found_though_its_name_is_logged_again_in_that_step`.
