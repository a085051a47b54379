# A collective after a stale `begin()` was taken for a repeat

**Fixed.** A tester of the ring's last fixes found it by reading, and showed it with workers and store as separate processes. It passes at d4c1f8f.

**How it showed.** An inner loop takes a mean for each tensor, and calls `begin()` after the first. A restart that had loaded weights after `join` was told `StaleGradient`, and called `begin()` again on the spot.
Its second mean was silently given the first one's answer.

**Cause.** [An earlier fix](a-stale-restart-repeats-its-collectives.md) counted that error as a try at the step, so the next call from the same line was a repeat, even after the step had begun.

**Fix.** That error is counted apart, and only until a step begins. A loop that goes back to its collectives makes them before that.

**Test.** `test_a_call_after_a_stale_begin_is_not_given_the_answer_from_before_it`. The three processes no longer show it, and the earlier fix's script still passes.

**Attacked** by a tester of the last mends, with three workers and the store as separate processes. A loop made eight collectives a step, and went back to its top after `StaleGradient`. One worker was restarted six times, and loaded weights after `join`.
Every answer was right, as at d4c1f8f.
