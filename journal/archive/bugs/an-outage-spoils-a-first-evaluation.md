# An outage cost batches of a launch's first evaluation, or of one source of a mix

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** After 5 s without the data's folder, the totals had 48 of 60 items.

**Cause.** The control is a batch of the same data that this worker has done. There was none yet, or it was of another source.

**Fix.** If the launch's sample could be read, the worker first reads other units of that source. So it does for data that has never been read, but there 16 failures in a row end the job, since the script may be at fault.

**Cost.** Data that vanishes for good after the launch ends the job after 10 minutes, and not at once.

**Test.** `test_an_outage_in_a_launchs_first_evaluation_costs_none_of_its_batches`, `test_an_outage_from_the_launch_to_the_first_evaluation_costs_none_of_its_batches`.
