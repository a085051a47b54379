# A collective was given the answer of an earlier one that had been aborted

**How it showed.** A worker died while the coordinator was paused, so a sum of losses with `timeout=2` raised `StepAborted`. The script went on to sum its tokens, and got the sum of the losses: 2 in place of 2,000.

**Cause.** After an exception the next call is the same collective, so that it can be repeated, and the first contribution stands. Nothing checked that the call was a repeat. [Timeouts that always fire](collective-ignores-its-timeout.md) brought this from five minutes to seconds.

**Fix.** A call in the place of an aborted one raises `CallMismatch` if its values differ. To skip the aborted one would not do, since other workers may have had its answer, or may repeat it.

Another call of the same kind and with the same values on this worker, such as a second barrier, still passes for a repeat. So does any call after a `KeyboardInterrupt`.

**Test.** `test_a_call_is_not_given_the_answer_of_one_that_was_aborted`.

**Cost.** A script that retries must give the same values.
