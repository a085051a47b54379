# `history` counted refusals as steps

**Fixed.**

**Found by.** A trial of a paused worker beside bad input.

**How it showed.** With `history=20`, a worker that had missed 15 steps and 15 refusals got `TooFarBehind`.

**Cause.** The setting was taken as a number of rounds.

**Fix.** History keeps every round from the first of the oldest promised step.

**Cost.** A refusal's notes are kept too. It has no sums.

**Test.** `refusals_do_not_count_among_the_steps_that_were_asked_for`.
