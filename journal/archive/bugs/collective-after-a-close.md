# A collective survived no fault once a worker had closed

**How it showed.** After one worker closed, a collective hung for ever if that worker's machine went away, another went silent, or the coordinator restarted. Nothing was logged.

**Cause.** A ring with a closed member is taken to be winding down, and changes its view only if somebody wants one. A collective did not count.

**Fix.** It counts, unless its proposal was accepted within the last second: at a job's end, members close while the last answer is still on its way.

**Test.** `test_a_collective_goes_on_without_a_worker_that_closed_and_whose_machine_is_gone`, and the planted bug "a collective gets no ring after a close".

**Cost.** The first collective after a close takes a view change.

## Attack

Read, and both reproducers and the planted bug run again after the merge with the start and end of runs. Nothing was found. No new case was tried.
