# Flaky tests, and the time of a full check

Several tests had each failed once. Plain loops reproduced none of them. Forcing the suspected order did.

## Bugs of the system

| test | cause | how it was shown | cure |
|---|---|---|---|
| `test_a_worker_of_a_run_that_has_been_replaced_learns_so` | The evicted worker had hosted the rendezvous, which it seldom does. Newcomers enrolled with it, and it refused their settings. | Making it join first. | A worker outside the ring refuses no enrolment. |
| `test_a_slow_link_is_charged_to_its_host[lockstep]` | In lockstep no view names a slow link, so the report had only five to seven flows to go by. If four fifths have the same two ends, it blames neither. | Inferred. Twelve runs passed, and in several one more flow between w2 and w3 would have failed. | The worker records what its probe found. Blaming the commoner end would have been a guess. |
| `test_every_worker_names_an_address_that_leads_nowhere` | The host gave up first. The worker that took over had forgotten why it was turned away. | Cancelling the host. | It keeps the host's last complaint. |
| `test_several_slow_links_are_evicted_and_none_of_their_neighbours` | A mended link stayed out for 120 s. One comparison is kept for ten minutes, and may read too high. | Inferred. In twelve runs on 25 Mbit/s links, comparisons read 18.8 to 29.4, and mended links mostly 20 to 24. Above 32 hardly any would pass. | A link at 60 to 75% is compared again after 8 s, and then ever more rarely. Comparing at each retest would cost the ring a second in every eight. |
| `neither_elections_nor_restarts_of_one_member_at_a_time_cast_doubt` | A new key's three witnesses were replaced by the two that had confirmed them. On an idle machine the next read met the third again. | With 20 copies on four cores, 16 of 60 runs failed, and printing the lists showed it. | Confirmed witnesses are kept. 3 of 60 still fail under that load, all among the restarts. Probably a restarted member answers too slowly to be met in three reads. |

## Bugs of the tests

- **Ports.** Torchrun frees its port for as long as its workers import, if it shares no store. Those two tests have their own loopback. Other tests hold a port with a socket that does not listen.
- **Stock references.** With each write of the surviving ranks slowed by 0.7 s, one of 50 comparisons failed: a kill ended stock Lightning before it had deleted an old checkpoint. It now waits for that.
- **`a_disk_is_doubted_once_its_coordinator_has_served_without_it`.** A second coordinator on its port, at another address, gives the very failure that was seen. With the port that it now takes, 200 runs passed.
- **`test_a_joiner_that_gets_no_further_gives_up_and_warns_of_its_model`.** Its donor offers after 2 s, and it gives up after 3. Once pytest has imported every test's packages, a full garbage collection holds the GIL for long enough to fill that gap. Loops of the test alone had imported none of them. With a collection timed for then, 6 of 6 runs failed on busy cores. The imported objects are now frozen, a collection takes 20 ms at most, and 6 of 6 pass. The failure that was seen left no log, so this is a cause, and not surely the cause.

## Not explained

The first two left no log. Each of them passed 48 runs beside a build and other tests on seven cores, and later 144 runs, 24 at a time, beside other tests on four cores.

- `test_a_job_resumes_unattended_over_machines_that_stay_silent_and_fences_them` spends 14 of its 20 s of `join_timeout` on calls to silent workers, so a stall of 6 s could fail it. It passed 32 runs with stalls of up to 3 s.
- `test_newcomers_wait_for_a_silent_run_and_join_it_when_it_wakes` passed those 32 too, and 60 in which the run woke at a different moment.
- `test_newcomers_begin_once_the_run_that_the_store_has_forgotten_is_killed` once saw its newcomers get in without a wait, and then passed 150 runs. Like the two above, it keeps a stopped process in pytest's process group. The kernel wakes such a process when the shell that started pytest in the background exits, which is an untested guess at the cause. Reading found a real race that would look the same: a spawned task marked the machine as occupied, and an overloaded worker could step and freeze before it ran. `join` now makes that mark itself. Neither cause was reproduced.

## Time

[A later entry](time-of-a-full-check.md) goes on from this.

A run of 30 minutes spent 13 before pytest: pip beside Clippy (1) and the tests' build (3), then the release build (2), mypy, and `cargo test` (5). Now pip, the release build and mypy are one chain, and cargo's build and tests another beside it.

Left out:

- **More than 12 pytest processes, or the simulator beside them.** 2,000 of the 2,860 tests used 12,800 core-seconds on a loaded machine, not counting processes that outlive a test. So 32 cores are already more than half busy, and many tests have clocks.
- **The longest tests first.** They are also the heaviest, and would all run at once.
- **uv in place of pip.** It reads none of pip's settings, and cargo's chain is about as long.

## A nearly full disk

Five tests on S3 once failed together. The server's log showed that it had turned read-only with 1% of the disk free, which was 2.7 GB. Each run of the suite had also kept 7 GB of files.
The server now goes on to its last 100 MiB, and a test that passes has its folder removed.

## A ring that nobody wants

`test_a_dropped_residual_is_listed_once_and_before_a_checkpoint_is_exact` hung in one full run. It closed one of three idle members, and waited for a ring of two. But after a close the rest form no ring until a step needs one, since a job ends in that way.
So it passed only if the close fell inside the change of ring that announces the write-off. Run alone, it hung 10 times of 12. The two now make a step, and the test checks the same lists after it. It then passed 240 times, 40 at once, and a second reader found it as strict.
