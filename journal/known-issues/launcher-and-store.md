# Known issues of the launcher and the store

| id | issue | verdict | evidence |
|---|---|---|---|
| F23 | a warning reaches the script's forks | 1 | `test_a_warning_reaches_the_script_alone_and_not_its_forks` |
| L40 | a warning kills a bash that has an exit trap | 1 | The same, behind that shell and behind two. |
| L41 | a helper that handles the warning keeps its worker | 1 | `test_a_script_saves_though_all_in_front_of_it_die_of_the_signal_before_the_launcher_has_it` |
| L42 | such a helper holds the launcher | 1 | The same two tests. |
| L43 | an inner shell has SIGTERM first | 1 | The second test, behind two shells. |
| R3 | an empty store knows nothing of a silent run | 3 | `ringsum coordinator` now has a disk. A store that loses its data is [an assumption](../two-rings.md). `test_newcomers_do_not_replace_a_silent_run_that_the_store_has_forgotten` is expected to fail. |
| R4 | a firewall refuses while the store forgets | 1 | `one_side_of_a_cut_that_refuses_goes_on_though_the_store_forgets`. Its second case, a whole new launch that is refused by a ring which is cut off from the store, stays open. |
| R5 | an etcd member has an old disk | 3 | The same assumption. `one_side_of_a_cut_goes_on_though_etcd_loses_a_write_and_shows_no_sign` is expected to fail. |
| L37 | a full etcd is not named | 1 | `test_a_join_that_times_out_on_a_full_etcd_says_so` |
| L45 | a requeue waits for the old rendezvous | 1 | `a_requeued_job_does_not_wait_for_the_host_of_an_earlier_generation` |
| L50 | a large blocked ring reads the store often | 3 | It costs load only. `a_large_ring_that_stays_blocked_reads_the_store_under_ten_times_a_second` is expected to fail. |
| L51 | a first member that nobody hears evicts a healthy one | 3 | It costs that worker some steps. `a_member_that_nobody_hears_does_not_write_out_a_healthy_one` is expected to fail. |
