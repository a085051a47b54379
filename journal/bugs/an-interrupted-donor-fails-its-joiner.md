# A donor that is interrupted can make a joiner fail

**Open.** [A check of the promises](../promise-checks.md) found it, on real processes.

**How it shows.** A donor's calls are interrupted every 20 ms, and it makes each again. A joiner gets no copy, and raises `JoinError`. Interrupts every 10 to 30 ms stalled 10 of 20 jobs, and one every 0.7 s none of 4.

**Cause.** An interrupt while the donor reads its state counts as a failure to copy it, so the donor refuses for 10 s (`REFUSE_FOR`). The joiner doubles its pause after each refusal. With a single donor, one interrupt made a join take about 16 s, against 0.02 s without it.

**Tried.** Nothing yet. The donor would have to be told that the failure was an interrupt, and try again in its next call.

**Test.** Expected to fail: `test_a_joiner_gets_a_copy_from_a_donor_that_was_interrupted_in_its_save`. In place of many interrupts it has one, and a `join_timeout` that is shorter than the refusal.
