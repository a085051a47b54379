# Good batches were let go when several workers returned at an epoch's end

**Fixed.**

**How it showed.** In 2 of 4,000 simulated epochs, and on a second look in 11 of about 3,000. `lost` counted them.

**Cause.** A restarted worker says so only once it has a task. One that came back with none, and was then given
another's, had that batch blamed for its earlier death. Four such notes let the batch go.

**Fix.** The first note of a worker that came with no task blames nothing. All 11 epochs are now whole.

**Test.** `test_a_batch_is_not_blamed_for_restarts_from_before_it_was_given_to_those_workers` in
`tests/pytorch/test_right_data.py`, and three of the seeds in `test_own_batches.py`.

**Cost.** A new key in the loader's state.
