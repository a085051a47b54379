# Tests of the core's lockstep, the simulator and the lab

## Moved

`test_faults.py`, `test_checker.py` and `test_slow_links.py` are in `tests/lab/`.

## Removed with their mechanism

| test | mechanism |
|---|---|
| `test_a_frozen_rank_0_is_waited_for`, `a_spared_member_is_waited_for_while_another_is_skipped`, `a_spared_member_is_never_overdue_but_is_still_found_silent`, the simulator's promise `spared` | a rank 0 that is never skipped |
| `every_caller_of_a_collective_gets_the_same_answer_in_the_end`, `a_worker_that_replays_asks_for_each_answer_at_once_and_for_the_same_one_after_a_pause`, `calls_that_were_out_together_count_as_one_when_they_time_out` | collectives with absent workers. Schedules in lockstep check every answer of the new one. |
| the scripts `a_collective_goes_on_without_a_member_that_cannot_dial`, `a_worker_that_replays_collectives_gains_on_a_ring_of_one`, `a_worker_that_wakes_in_a_collective_hears_of_the_ring_that_wrote_it_off` | the same. The first one's fault is now the ordeal `NoDials`. |
| the rendezvous' promise `checkpoint`, and that half of `newcomers_go_on_waiting_for_a_silent_run_when_the_store_forgets_it` | who must resume |
| 16 planted bugs | all three |

## Changed

| test | change | reason |
|---|---|---|
| `test_a_job_whose_rank_0_is_never_skipped_keeps_every_promise` | now `test_a_job_that_skips_keeps_every_promise_through_kills_of_many`, with the same faults. Every lab numbers its workers from 0. | No rank is special. |
| `collectives_have_one_answer_and_jobs_heal_though_firewalls_refuse` | now `jobs_heal_though_firewalls_refuse` | Its schedules make no collectives. Seeds from 2^32 on draw fewer numbers, and so give other schedules. |
| the two scripts about a `short_view` | rings of 3 and 5, from 2 and 3, and a store that is wiped | Only a store that forgets still makes a short view, and a majority must vouch for it. Both still catch their planted bugs. |
| `one_side_of_a_cut_that_refuses_goes_on_though_the_store_forgets` and its two twins | wait to step, and not in a collective. The first is no longer expected to fail. | Only a collective made its smaller side go on. |
| `a_gradient_that_has_all_left_stands_though_it_is_taken_back` | its awaited member cannot abstain | It was spared. |
| planted bugs of a requeue, a donor with no room, an absent gradient and an abstainer | planted anew | Their code has changed. |

[The journal](../../lockstep.md) lists the corrections to the new checker of losses.
