# The loosened fault tests, restored

Ten fault tests and checkers had been loosened, several after they had failed. The verdicts are model-labelled, and are those of whoever made the changes below.

| what had been loosened | now | what came of it |
|---|---|---|
| [Stalls in the labs](changed-tests-05bbfdc9-to-b282b858.md) with a `step_timeout` of 10 s | **Restored**, with 36 faults a lab and the old draws. The six newer labs stay. | It failed, and [the system was fixed](../archive/bugs/auto-waited-for-good.md). |
| The bound on a recovery whose step is a flush | **Restored.** No faulted flush is a measure. Each lab makes healthy ones after its last fault, since 5 records of 34 had none. | |
| ... and the date of a step | **Not restored: the old rule was wrong.** It could date a commit by an evicted worker's later replay. The new one takes a time at which a worker really had the step, and no bound differs. | |
| `carry` in 1 launch of 24 | **Replaced**, at 5 of 24 again. The old launches had two micro-batches, which `Job` now refuses. They get three. | |
| [`nobody_starves`](changed-tests-33371fbe-to-04ed5a7d.md) | **Restored** to two skips in a row for every record of the nemesis. | It holds. |
| ... where a worker stays slow, and the cap of 3% | **Not restored.** `make sick` demands that such a worker not be waited for, and the labs demand that one of five be skipped. No system passes both. | |
| A brief pause, and a third of `sum`, at `straggler_wait=inf` | **Restored** to the default, which waits in a small ring. The lab used to spell that `auto`, which now asks for a bypass. | |
| ... and the test that a brief hold-up starts no probe | **Restored**, with its neighbour's old figure. | A probe now needs a second of delays. |
| The simulator's `LastRoundLost`, and 600 s more for sick schedules | **Restored.** No evicted worker may have the round. Only the documented wait for a slow worker's turn is added. | It holds. |
| ... and its majority that restarts elsewhere | **Not restored: the old rule was wrong.** To obey it gives two rings, as `a_namesake_elsewhere_is_no_proof_of_a_death` shows. [The demand](../bugs/a-silent-majority-needs-a-resume.md) is kept as an expected failure. | |
| [`sum`'s](../promise-checks.md) ignored load | **Replaced.** The old rule forbade the fetch that the guides promise. Only a load that really was ignored may now touch the state, and not any that might be. | |
| ... and its `join` that refuses an overwritten state | **Not restored: the old rule was wrong.** Nobody has that state any more, so to obey it is to train on half a copy. | |
| `job`'s `quorum_timeout` of 75 s | **Restored** to the default. | A run fails again if [the store forgets while most die](../bugs/overlapping-restarts-end-the-job.md). |
| ... any worker's write-off | **Restored**, unless no worker lived through the span. Then nobody could list it, and the old rule was wrong. | |
| ... a GAN's turns | **Restored**, and listed as [a known issue](../bugs/a-fault-parts-a-gans-turns.md). | |
| [Abstainers in the lab's quorum](changed-tests-of-the-fleet.md) | **Not restored.** A first call that takes a copy abstains, and abstainers are documented to count. The old rule takes it for late. The guide now names that case. | The old rule also held in the 34 records that it was tried on. |
| [The whole draft](changed-tests-1314e3e6-to-531e7452.md) | **Replaced** by a ring's save on a small disk. The old test feigned a full disk in its saving function, where nothing else could see it. | It holds. |
| ... and PyTorch's frozen objects | **Restored** at the exit, where they are taken apart again. Triton stays hidden without a GPU. | |

One test had to give way. `test_a_hung_trainer_is_named_and_evicted_after_step_timeout` demanded that five workers under `auto` wait for the very trainer that the labs demand they skip. It now runs at the default, as it did when it was written.

## An independent reading

Someone who wrote none of these compared each with its older form. The restored and the three replaced ones are as strict, and the reasons for those that were not restored hold. Three things were still laxer, and have been made strict since:

- The rule on a GAN's turns was always excused as a known issue. It now excuses only a step with a fault, until the second turn has caught up.
- The lab's rule on the quorum accepted any number of steps with no member. It now holds them to what is documented while a member is late.
- The test of signals and forks got a second try at its floor of 50 interrupts. It now has one run, with each fault twice.

Another found that `test_a_spare_that_was_killed_leaves_the_list` now asks `ringsum hosts`, while the roster itself keeps a dead spare until someone does.

## Old reproducers

Eleven scripts from before the redesign had never been ported. The first row is new, and the other tests existed.

| what they showed | test |
|---|---|
| five faults in collectives | `tests/core/test_faults_in_collectives.py`. In lockstep each ends the job aloud. A worker that is out of descriptors may have its neighbour named. |
| a drill under `/dev/shm`, and beside a real checkpoint | `test_no_program_can_change_a_file_in_the_project_a_cache_shared_memory_or_elsewhere` |
| a donor that hangs | `test_a_joiner_turns_to_another_member_when_its_donor_hangs`, though not on replicas |
| SIGTERM to the launcher in a save | `test_a_preempted_job_has_time_to_save_and_is_not_restarted` |
| a stale gradient that has counted | `a_stale_gradient_that_has_counted_is_said_to_have`. The script passes too, once it reads `counted`. |
| a green status in a stuck collective | `test_a_worker_that_the_others_await_in_a_collective_is_named` |

## Runs

No sum was wrong in any. `make faults` has yet to pass whole, and its planted bugs were not run.

| 34 labs of 36 faults | labs that failed |
|---|---|
| before the fixes | 9: stalls, healthy links found slow, and a hang after a load |
| after most | 1: [a hang after a load](../bugs/a-hang-after-a-load-costs-a-timeout.md) |
| before the last fix for leavers, on busy cores | Lab 16 took 6.2 s, against 4.1 and the allowance. It had recovered after 3.2 s with a refusal, which the checker does not count. |

28,000 schedules of each of the simulator's main families passed, 6,000 of them after the last change.
`job`, seed 7, once broke J11 after a kill and a restart of the coordinator. Its logs were not kept, so the cause is unproven.

## A second reader

One who wrote none of this found the three replacements as strict, and the reasons for not restoring sound. Two holes are open: the rule on a GAN's turns also excuses turns that part with no fault, and `quorum` accepts any number of steps with no member.
