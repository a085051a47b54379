//! The scripts in `scripts/`, each of which once broke a promise, or holds a remedy to its budget.
//! `make planted-bugs` undoes the fixes, to show that they would again.

use std::fs;

use ringsum_sim::{Script, cores, sweep};

const SEEDS: u64 = 200;

#[test]
fn every_script_reaches_its_marks_and_breaks_no_promise() {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/scripts")).unwrap();
    let mut complaints = Vec::new();
    for path in files.map(|file| file.unwrap().path()) {
        let script: Script = fs::read_to_string(&path).unwrap().parse().unwrap();
        let (stats, failures) = sweep(0..SEEDS, Some(&script), cores(), 1);
        // Some marks lie in races, which not every seed wins.
        let finished = stats.schedules - stats.missed_marks.values().sum::<u64>();
        if let Some(failure) = failures.first() {
            complaints.push(format!("{path:?}, seed {}: {}", failure.seed, failure.message));
        } else if finished < SEEDS / 4 {
            complaints.push(format!("{path:?} too often misses {:?}", stats.missed_marks));
        }
    }
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}

fn script(name: &str) -> Script {
    let path = format!("{}/tests/scripts/{name}.txt", env!("CARGO_MANIFEST_DIR"));
    fs::read_to_string(path).unwrap().parse().unwrap()
}

/// About one seed in 500 has the leaver's first words go only to members that cannot hear it.
#[test]
fn a_leaver_stays_until_its_acknowledgement_has_been_heard() {
    let script = script("a_leaver_tells_its_neighbours_that_the_view_has_taken_effect");
    assert_eq!(sweep(0..3000, Some(&script), cores(), 1).1, []);
}

#[test]
fn a_stale_gradient_that_has_counted_is_said_to_have() {
    let script = script("a_worker_that_is_given_a_copy_hears_that_its_gradient_counted");
    let (stats, failures) = sweep(0..SEEDS, Some(&script), cores(), 1);
    assert!(failures.is_empty() && stats.counted_before_a_copy > 0, "{failures:?}");
}

#[test]
fn a_worker_is_back_in_the_ring_when_it_hears_that_and_no_step_follows_its_copy() {
    let script = script("a_call_that_owes_a_stale_gradient_first_brings_its_worker_back");
    let (stats, failures) = sweep(0..SEEDS, Some(&script), cores(), 1);
    assert!(failures.is_empty() && stats.counted_before_a_copy > 0, "{failures:?}");
    assert_eq!(stats.told_while_behind, 0);
}

/// Two members are left of a blocked ring, and one has a copy from just before a rollback.
#[test]
fn a_member_with_a_stale_copy_does_not_keep_joiners_from_the_others() {
    assert_eq!(sweep(35753..35754, None, 1, 1).1, []);
}

/// A firewall cuts one member off just after it has written a view, and the store then forgets that.
#[test]
fn members_of_the_next_view_that_refuse_are_not_their_own_heirs() {
    assert_eq!(sweep(4294981418..4294981419, None, 1, 1).1, []);
}

/// A firewall parts two workers of one machine, and the store forgets what one side has written.
#[test]
fn a_refusal_on_a_workers_own_machine_is_no_proof_of_a_death() {
    for seed in [4294973962, 4294983645, 4294983844] {
        assert_eq!(sweep(seed..seed + 1, None, 1, 1).1, []);
    }
}

/// Both members of a ring at `min_workers` leave, and it changes its view in every step.
#[test]
fn view_changes_do_not_put_off_the_flush_of_a_ring_that_all_leave() {
    assert_eq!(sweep(4294981113..4294981114, None, 1, 1).1, []);
}

/// The same, but a third member comes and goes between two steps, which voids the count of leavers.
#[test]
fn a_change_of_members_does_not_put_off_the_flush_of_a_ring_that_all_leave() {
    assert_eq!(sweep(71000067..71000068, None, 1, 1).1, []);
}

/// One member begins to leave in a round that skips it, and the others just after that round.
#[test]
fn a_ring_that_all_leave_asks_for_its_flush_in_its_first_round() {
    assert_eq!(sweep(17179869480..17179869481, None, 1, 1).1, []);
}

#[test]
fn a_member_gives_up_once_all_that_had_the_last_step_are_dead() {
    let script = script("a_member_gives_up_once_all_that_had_the_last_step_are_dead");
    let (stats, failures) = sweep(0..20, Some(&script), 1, 1);
    assert!(failures.is_empty() && stats.failures.values().eq(&[20]), "{failures:?}");
}

/// About one seed in 1,000 has the member hang with a slice of the snapshot to copy.
#[test]
fn a_joiner_waits_only_once_for_a_holder_that_hangs() {
    assert_eq!(sweep(0..2500, Some(&script("a_donor_that_hangs_is_given_up")), cores(), 1).1, []);
}

/// A holder that hangs gives no digests, so the joiner turns to its spare and does not wait 30 s.
#[test]
fn a_joiner_seldom_waits_for_a_holder_that_hangs() {
    let text = include_str!("scripts/a_donor_that_hangs_is_given_up.txt");
    assert!(text.contains("within 42s"));
    let script: Script = text.replace("within 42s", "within 12s").parse().unwrap();
    let (_, failures) = sweep(0..1000, Some(&script), cores(), 20);
    assert!(failures.len() < 20, "{failures:?}");
}

/// About one seed in 35 has a member linked only to w0, and the rest notice the cut first.
#[test]
fn a_member_whose_only_neighbour_is_cut_off_is_found_in_time() {
    let script = "ring 5 min 3\nawait all counts\ncut w0 from w1-w4 for 850ms\nfor 1s w1-w4 member";
    assert_eq!(sweep(0..1000, Some(&script.parse().unwrap()), cores(), 1).1, []);
}

/// About one seed in 300 has it read the store before the others have all noticed.
#[test]
fn a_member_that_nobody_hears_does_not_write_out_a_healthy_one() {
    let script = "ring 9 min 5\nawait all counts\nmute w0 to w1-w8 for 850ms\nfor 1s w1-w8 member";
    assert_eq!(sweep(0..10_000, Some(&script.parse().unwrap()), cores(), 1).1, []);
}

#[test]
fn workers_that_miss_the_last_commit_end_though_the_others_have_closed() {
    let script = "ring 5 min 3\nawait all counts\nawait w2 votes\nawait w4 votes\nclose w1-w4\n\
                  mute w0 to w2 w4\nawait w1 w3 dead\nkill w0\nheal\nwithin 20s w2 w4 dead";
    assert_eq!(sweep(0..SEEDS, Some(&script.parse().unwrap()), cores(), 1).1, []);
}

/// Of 22 members, some are too far back in line to read the store that has forgotten them.
#[test]
fn every_member_of_a_blocked_ring_says_why() {
    assert_eq!(sweep(4295667392..4295667393, None, 1, 1).1, []);
}

/// A namesake takes its place in a ring that it never sees, and has left by the next.
#[test]
fn a_worker_that_has_missed_a_ring_is_not_named_for_a_gradient_of_that_ring() {
    assert_eq!(sweep(8660183829..8660183830, None, 1, 1).1, []);
}

/// A hung trainer holds up the step under way, and rank 0 hangs only after that step.
#[test]
fn a_rough_schedule_recovers_within_its_bound() {
    assert_eq!(sweep(8660217859..8660217860, None, 1, 1).1, []);
}

/// It announces damage that its last life found, and keeps the residual that it has made since.
#[test]
fn a_worker_brings_in_no_residual_that_is_not_owed() {
    assert_eq!(sweep(8771065668..8771065669, None, 1, 1).1, []);
}

/// A tie's retry loses its second member, just as the tie's other side is admitted again.
#[test]
fn a_member_that_returns_after_a_retry_cannot_vouch_for_it() {
    assert_eq!(sweep(5601001244..5601001245, None, 1, 1).1, []);
}

/// A firewall refuses between two members for a little less than the patience.
#[test]
fn a_partition_that_has_healed_within_the_patience_ends_no_job() {
    for seed in [12885002665, 12885007856] {
        assert_eq!(sweep(seed..seed + 1, None, 1, 1).1, []);
    }
}

/// It dies just after it has said that it closes, with a collective's answer yet to send.
#[test]
fn a_member_that_closes_in_debt_is_not_said_to_have_a_bad_network() {
    assert_eq!(sweep(12886011228..12886011229, None, 1, 1).1, []);
}

/// It has computed other bits, and the others have ended before the store answers it.
#[test]
fn the_worker_that_a_run_in_lockstep_has_lost_writes_no_view() {
    assert_eq!(sweep(12885411456..12885411457, None, 1, 1).1, []);
}

/// It hangs just after a joiner has had its copy, and two more hang in the next step.
#[test]
fn a_small_ring_skips_a_hung_trainer_that_has_lately_been_a_donor() {
    assert_eq!(sweep(17179883498..17179883499, None, 1, 1).1, []);
}

/// Two trainers hang in one step, which `auto` may not skip them in, and a third in the next.
#[test]
fn the_step_after_a_step_timeout_does_not_cost_another() {
    for seed in [17179900816, 17179917039] {
        assert_eq!(sweep(seed..seed + 1, None, 1, 1).1, []);
    }
}

/// Each member of a short ring holds an old snapshot that the other cannot speak for.
#[test]
fn a_joiner_does_not_go_to_and_fro_between_two_old_snapshots() {
    assert_eq!(sweep(21475040500..21475040501, None, 1, 1).1, []);
}

/// Its time to stay ends just after a commit, and the next view voids the count of leavers.
#[test]
fn a_leaver_that_is_still_needed_when_its_stay_ends_asks_for_its_flush() {
    assert_eq!(sweep(21475049335..21475049336, None, 1, 1).1, []);
}
