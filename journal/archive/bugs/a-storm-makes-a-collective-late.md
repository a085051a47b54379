# A storm makes a collective late

**Fixed.** No answer was wrong. The simulator found it at seed 12885701950 of c3d75582, which no longer reaches the case.

**How it showed.** `true loss`: the run ended with w4 named as late, after a disturbance shorter than the patience.

**Cause.** A storm held up w4's answer to one collective for 4.2 s. Word that the next one was slow overtook that answer, and its time ran out.
So w4 named itself the moment that the answer came, before its script could make the next call. A step's outcome that is held up did the same.

**Fix.** A caller's time begins only once it has the last answer or outcome, and is then at least 1 s.

**Test.** `a_caller_is_not_late_for_the_time_that_its_last_answer_was_held_up`, and `nor_for_the_time_that_its_last_step_was`.
