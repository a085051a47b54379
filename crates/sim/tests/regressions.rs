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
    newcomers_do_not_commit_while_a_silent_majority_restores_its_ring: 368,
    a_left_out_worker_stays_in_doubt_until_it_has_replayed_its_turn: 368,
    a_hand_over_takes_effect_once: 41_792,
    a_gift_that_never_took_effect_does_not_pass_for_one_that_did: 66_928,
    a_restart_does_not_revive_a_step_that_an_earlier_one_undid: 426_334,
    all_members_of_a_small_ring_can_restore_it: 93,
    a_member_whose_neighbours_have_moved_on_finds_out: 1_350,
    a_member_of_a_ring_that_was_done_over_finds_out: 2_039,
    a_one_way_cut_does_not_seat_only_the_deaf: 1_279,
    a_member_that_catches_up_after_stopping_counts_as_level: 38_683,
    hung_trainers_are_left_out_together: 227,
    witnesses_on_two_sides_of_dead_members_meet: 15_915,
    a_request_for_a_seat_does_not_stop_the_ring_while_the_store_is_down: 0,
    an_answer_to_an_earlier_read_does_not_vouch_for_the_store: 110_618,
}
