# The test of an unreadable file failed now and then

**How it showed.** `test_an_unreadable_file_costs_four_tries_and_is_given_to_no_idle_worker` failed once on a loaded machine.
Its message was lost, so which of these causes it had is not known.

**Cause.** It asserts exactly four deaths, but a try is a death that a step shows, as `docs/data.md` says.

- After the fourth death the ring of five waits. If that reader is the first to be back, no step has gone by without it,
  and a fifth dies. Holding back the other three restarts forced this with real processes.
- A reader that is skipped while it dies is blamed only after the sample has been dealt again. One that was late in the step
  before is blamed for that earlier share. Both gave five deaths in simulation. A read of 4 s did not force them with processes.

**Fix.** The test was wrong. It keeps its exact count, skips no worker, and restarts the fourth reader once the sample is dropped.
The dealer is unchanged: blaming a worker that may only be late would drop good samples sooner.

**Cost.** None.
