# A large frozen state stops the ring at a restart

**Open.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** The state had the size of 30 gradients, as in a LoRA fine-tune. Two whole copies were thrown away, and three healthy workers stood still for 25 s during a third.

**Cause.** History's budget follows the gradient's size, and a copy's time follows the state's. The joiner is then [admitted first](a-slow-joiner-stops-the-ring-for-its-copy.md).

**Fix.** None has been built yet. The budget should follow the state too. A larger `history` avoids it.

**Test.** `test_a_ring_with_a_quorum_waits_for_no_copy` is expected to fail.
