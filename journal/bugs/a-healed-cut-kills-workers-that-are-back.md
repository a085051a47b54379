# A healed cut kills workers that are back

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** The host that a spare had replaced answered first after a cut, and took the seat of another that was back too. That one's worker was killed.

**Cause.** The other's silence had been judged during the cut.

**Fix.** An agent that finds itself dropped, beside silent seats, does not answer for `--lost-after`.

**Cost.** Such a host is a spare again 10 s later.

**Test.** `test_a_host_that_is_back_from_a_cut_takes_no_seat_of_one_that_is_back_later`.
