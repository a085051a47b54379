# A forgotten name serves a second job

**Open.**

**Found by.** A review of [the rule that a name serves one job](../a-name-serves-one-job.md).

**How it showed.** If the store is down when a worker closes its ring, or later loses its data, that worker's second job of the same name is not refused. A restart can then sum in the wrong job. Such a script is refused in any run without that fault.

**Cause.** The mark of a finished name is kept only in the store.

**Fix.** None. A process could remember its own marks. But it cannot tell a store that has lost its data from a new one at the same address, so it would refuse a script that serves a new coordinator for each run. And that would not cover a shell's second command.

**Test.** `test_a_second_job_of_one_name_is_refused_though_the_store_has_forgotten_the_first` is expected to fail.
