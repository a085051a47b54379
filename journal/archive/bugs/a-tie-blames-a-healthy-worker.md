# A healthy worker was ended for another's wrong bits

**Fixed.**

**How it showed.** In about one simulated schedule in 10,000. One member computed other bits, and the ring stopped when only
it and one healthy member had a result. The healthy one was told to suspect its memory, and ended.

**Cause.** A tie was broken by the order of the digests, though other members were there to break it.

**Fix.** A tie blames nobody while some member that reports has no result. The next attempt decides.

**Test.** `a_tie_blames_nobody_while_a_member_that_had_no_result_yet_could_break_it`, and seed 7860.

**Cost.** One more attempt. Two members alone still cannot tell which is wrong.

**Attack.** Only read. A tie can come again and again only where a node of the commit tree has one child.
