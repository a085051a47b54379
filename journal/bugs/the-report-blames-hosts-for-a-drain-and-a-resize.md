# The report blames hosts for a drain and a resize

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** A lockstep script with no handler was drained and resized. The report charged two hosts for failures.

**Cause.** The record names whichever worker died first, and did not know that the agents had signalled all.

**Fix.** The agents tell the next run, whose scribe leaves an empty file beside its pages. The run before it then counts as stopped. The last run of a record has no successor to say so, and a worker of `join` that dies of its drain's SIGTERM still counts as a fault.

**Cost.** One more file for each such restart. Earlier releases ignore it.

**Test.** `test_the_report_charges_a_host_for_its_failure_and_none_for_a_drain_or_a_resize`.
