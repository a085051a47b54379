//! Seeds that once broke a promise. Each fails again if its fix is undone, as `make planted-bugs`
//! does. A change to the protocol's messages or timers can make a seed mean another run: that
//! command then finds the new one.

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
    a_view_takes_effect_only_once_it_is_backed: 288,
    rivals_are_told_apart: 1_512,
    an_old_store_is_not_believed_about_the_last_ring: 8_361,
    an_old_store_is_not_believed_about_the_next_ring: 301_205,
    newcomers_do_not_commit_while_a_silent_majority_restores_its_ring: 375,
    a_left_out_worker_stays_in_doubt_until_it_has_replayed_its_round: 275,
    a_hand_over_takes_effect_once: 172_225,
    all_members_of_a_small_ring_can_restore_it: 1_125,
    a_leaver_tells_its_neighbours_that_the_view_has_taken_effect: 14_651,
    a_one_way_cut_does_not_member_only_the_deaf: 676,
    workers_that_lasting_cuts_keep_leaving_out_back_off: 388_911,
    a_member_that_catches_up_after_stopping_counts_as_level: 100_439,
    hung_trainers_are_left_out_together: 331,
    backers_on_two_sides_of_dead_members_meet: 568,
    a_request_for_a_member_does_not_stop_the_ring_while_the_store_is_down: 2,
    an_answer_to_an_earlier_read_does_not_vouch_for_the_store: 89_666,
    a_newcomer_without_a_model_may_start_after_a_round_that_no_caller_has_seen: 154_718,
}
