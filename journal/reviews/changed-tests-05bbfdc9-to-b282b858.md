# The tests that changed from 05bbfdc9 to b282b858

A reader that wrote none of these changes went through every edit to an existing test, checker rule and plant from 05bbfdc9 to b282b858, and three earlier edits.
The judgements are model-labelled, and come from reading. The lines or names that the 216 plants change were looked up by a script, and all still exist.

**No test was removed, and no limit or seed of `make test` changed. Three checks are laxer, and one has less coverage.** None is known to hide a wrong result.

## Laxer

| check | what it no longer demands | does the reason hold? |
|---|---|---|
| Stalls in the labs of `make faults` (bab0b91e) | That rings under `auto`, with a `step_timeout` of 10 s, skip stalled trainers. It changed after it had failed. Of the labs under `auto`, 12 now draw single stalls and 6 draw several, where 18 drew both. The same 1,000 faults are spread over 34 labs, from 28, so the draws differ. | Yes. The guide already said that `auto` does not skip where its wait would pass a tenth of `step_timeout`. Each size of ring still gets each stall. But no lab now checks a stall in a ring that must wait for it, other than `hang`. |
| The bound on a recovery whose step is a flush (19458560) | With no healthy flush in the record, a flush was allowed no time. It is now allowed the quickest of the record's flushes, all of which met a fault. | Yes, since the documented bound includes the step that is done again. It leaves a hole: if a bug slows every flush of such a record alike, they excuse one another. |
| `tests/promises/sum`, P33 (12c3c63c, 6b33f970) | A write-off for a late joiner's first load, before it has handed in a gradient. | Yes: ringsum ignores that load, as its guide says. If it was a rollback, that is [the open issue L46](../archive/known-issues-of-0.1.0.md), which the checker now lists and does not fail on. The check is stricter elsewhere, since a load that is wrongly ignored, or wrongly heeded, now breaks P34. |

## Less coverage

The checker asks for `carry` only with three micro-batches (8d1fd85e). That is right, since `Job` refuses two. But the kind `job` now carries in at most 1 launch of 24, from 5.
`job_sick` makes up for it: it draws all of that kind's faults, and carries in about four launches of ten. `make job-promises` does not run that kind.

## As strict, or stricter

| change | why |
|---|---|
| Both replays of `carry` (537a53d4, 7a9c6359) | They had copied the bug, and now follow the guide, with the same tolerances. They take `job.is_spike` on trust. A missed spike breaks J23 (92ddcd9f), and a false one fails the exact counts in `test_job_carry.py`. [A third replay](../a-new-users-trials.md#carry) agrees. |
| Runs with spikes last five steps past the first (f2f9fdbf) | Stricter. A run that ended sooner checked nothing. |
| The date of a step beside one that all abstained from (957a7ddf) | It was that of whichever worker came first in the record, even in a replay. The new date can be earlier or later, and no bound changed. |
| `--slowness 0.5` in two tests of the plan (f77bb1a8) | It keeps about their old cost of a value, and their assertions. The default has a new case, which says that the cores limit the reference job, and not the links. |
| A barrier in the stock Lightning reference (7631abe4) | It takes a race out of the reference only. Ringsum's run and the comparison are unchanged. |
| Held ports, and a loopback of their own for torchrun (46b4fae7) | A held port that does not listen still refuses connections, so a dead coordinator looks the same. |
| The S3 server's free space (e43e0e3f), and a folder for each lab (024f0c22) | Set-up only. The second is stricter, since four pairs of labs had removed each other's records. |
| All of `make faults`' plants in one build (f16bd90c) | Each is behind a switch, and must break the same promise. One that no longer compiled was written again. |
| Seed 17179883498 (0033e3e4) | Stricter: it was expected to fail, and must now pass. `known_issues.rs` has two new tests that are expected to fail, and the README lists both issues. |
| In a simulator's script, `pause` ends a `crawl` (8b56cd28) | No earlier script has both. |
| `is_lossy` in the detector's tests and the simulator (d5124719) | It is false in all that existed. So only unit tests reach the new rule, and no simulated schedule does. |
| Half of the checker's jobs hash their saves beside their work (bb87fabf) | More coverage. It is a case's last draw, so each seed keeps the rest. |
| The Whisper test runs first (182f3501) | Only the order changes. |
| A test of buffers came and went with a second way to average them (7bd0653a, b282b858) | The code and its tests are as before. |
| The port of `a_disk_is_doubted_once_its_coordinator_has_served_without_it` (65527ec1) | The same assertions, on a port that the kernel gives to nobody else. |
| The slow worker of four asks for `auto` (de0f364e) | The same assertions, under what had been the default. A new test holds today's default. |
