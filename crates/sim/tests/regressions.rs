//! Seeds that once broke a promise. Each fails again if its fix is undone, as `make planted-bugs`
//! does. A change to the protocol's messages or timers can make a seed mean another run: that
//! command then finds the new one. Bugs for which no seed is known have unit tests instead.

use ringsum_sim::{Trace, simulate};

macro_rules! regressions {
    ($($name:ident: $seed:literal,)*) => {$(
        #[test]
        fn $name() {
            simulate($seed, Trace::Story).unwrap();
        }
    )*};
}

regressions! {
    a_view_takes_effect_only_once_it_is_acknowledged: 8,
    rivals_are_told_apart: 2_447,
    an_old_store_is_not_believed_about_the_last_ring: 173,
    newcomers_do_not_commit_while_a_silent_majority_restores_its_ring: 8,
    an_evicted_worker_stays_in_doubt_until_it_has_replayed_its_round: 722,
    all_members_of_a_small_ring_can_restore_it: 641,
    a_leaver_tells_its_neighbours_that_the_view_has_taken_effect: 4_745,
    a_member_that_missed_a_rollback_and_died_is_in_no_sum: 109_204,
    leavers_that_alone_know_of_a_view_pass_it_on: 19_763,
    hung_trainers_that_hear_a_late_notice_do_not_gossip_without_end: 21_910,
    hung_trainers_are_evicted_together: 212,
    acknowledgements_on_two_sides_of_dead_members_meet: 599,
    a_request_for_admission_does_not_stop_the_ring_while_the_store_is_down: 4,
    a_newcomer_does_not_take_eight_dead_members_for_a_dead_job: 7_910,
    a_newcomer_without_a_model_may_start_after_a_round_that_no_caller_has_seen: 154_718,
    a_newcomer_does_not_wait_for_a_round_that_only_a_dead_member_committed: 323_798,
}
