# A change to a script's own scheduler went unseen

**Found by.** A model that tried resumes as an operator would.

**How it showed.** A longer schedule got its old length back from the load, and all further steps had the rate 0.

**Cause.** Its first numbers were compared only if something else had been accepted.

**Fix.** They are compared at each resume. A large or fractional number that may be a clock's reading is left out.

**Cost.** Such a change is refused, and cannot be accepted.

**Test.** `test_a_new_setting_of_a_scripts_own_scheduler_is_noticed`.
