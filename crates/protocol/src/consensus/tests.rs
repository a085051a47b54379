//! Guards that few simulated schedules reach. `make planted-bugs` shows that each test can fail.

use super::*;
use crate::decide::bootstrap;
use crate::decide::tests::candidate;
use crate::detector::LinkSample;
use crate::quorum::Quorum;
use crate::reports::{Fault, Reports};
use crate::slow_link::{Probe, SlowLink};
use crate::succession::{Standing, Successor};
use crate::view::{Reason, ResultDigest};

const SECOND: Duration = Duration::from_secs(1);

/// Of a, b, c and d. One may go on alone, so only all four can restore a store.
fn first_view() -> View {
    let founders = [("a", 0), ("b", 1), ("c", 2), ("d", 3)];
    let founders = founders.map(|(name, id)| candidate(name, id, &[]).worker.into());
    bootstrap(&founders, Quorum::at_least(4, 1), 0)
}

fn second_view(nonce: u32) -> View {
    View { ring: RingId { number: 2, nonce }, ..first_view() }
}

fn member_a(view: View) -> Consensus {
    let timing = Timing {
        heartbeat_timeout: SECOND,
        step_timeout: 600 * SECOND,
        straggler_wait: StragglerWait::Forever,
    };
    Consensus::new(view.members[0].worker.clone(), timing, Arc::new(view), Duration::ZERO)
}

fn stored(view: View, may_be_rolled_back: bool) -> Result<Stored, String> {
    Ok(Stored { version: 7, view: Some(Arc::new(view)), may_be_rolled_back, empty_for: None })
}

/// Takes the outputs, and returns the messages among them.
fn sent(worker: &mut Consensus) -> Vec<(Incarnation, Body)> {
    let messages = worker.outputs.drain(..).filter_map(|output| match output {
        Output::Send { to, message } => Some((to, message.body)),
        _ => None,
    });
    messages.collect()
}

#[test]
fn a_member_acknowledges_only_the_first_of_two_rivals() {
    let mut a = member_a(first_view());
    for nonce in [1, 2] {
        let view = Arc::new(second_view(nonce));
        a.acknowledge(Successor { view, standing: Standing::MaybeRolledBack }, SECOND);
    }
    let acks = &a.stop(SECOND).unwrap().reports.acks;
    assert_eq!(Vec::from_iter(acks.keys().copied()), [second_view(1).ring]);
}

#[test]
fn a_member_that_closes_as_the_next_view_is_written_is_not_awaited() {
    let (first, next) = (first_view(), Arc::new(second_view(1)));
    let d = first.members[3].worker.incarnation;
    let reports = Reports { excused: [(3, Reason::Closed)].into(), ..Reports::default() };
    let closes = Message { run: first.run, ring: first.ring, body: Body::Stopped(reports.into()) };
    for is_heard_first in [true, false] {
        let mut a = member_a(first_view());
        if is_heard_first {
            a.receive(d, closes.clone(), SECOND);
        }
        a.offer(next.clone(), SECOND);
        if !is_heard_first {
            a.receive(d, closes.clone(), SECOND);
        }
        assert_eq!(a.proposals, [Proposal::Closed { of: d }]);
    }
}

#[test]
fn a_member_that_catches_up_after_stopping_reports_again() {
    let start = Position { round: 5, step: 5, ..Position::default() };
    let mut a = member_a(View { start, ..second_view(1) });
    a.stop(SECOND);
    a.tick(SECOND);
    sent(&mut a);

    a.caught_up(start);
    a.tick(2 * SECOND);
    let tells = |body: &Body| matches!(body, Body::Stopped(all) if all.latest() == Some(start));
    assert!(sent(&mut a).iter().any(|(_, body)| tells(body)));
}

#[test]
fn only_a_read_that_began_after_a_proposal_lets_it_stop_the_ring() {
    let mut a = member_a(first_view());
    a.read_store(Duration::ZERO);
    let admit = Proposal::Admit { candidate: candidate("e", 4, &[]), ring: a.view.ring };
    a.propose(admit);

    let mut stops_at = |now| {
        a.store_read(stored(first_view(), false), now);
        a.tick(now);
        a.is_stopped()
    };
    assert!(!stops_at(SECOND), "the store may have gone down since it was asked");
    assert!(stops_at(2 * SECOND));
}

#[test]
fn a_minority_writes_no_view_to_a_store_that_may_have_lost_one() {
    let writes = |may_be_rolled_back| {
        let mut a = member_a(first_view());
        (1..4).for_each(|id| a.suspect(Incarnation(id), Fault::Silent, Duration::ZERO));
        for now in (0..10).map(|seconds| seconds * SECOND) {
            a.tick(now);
            a.store_read(stored(first_view(), may_be_rolled_back), now);
        }
        a.outputs.iter().any(|output| matches!(output, Output::SwapStore { .. }))
    };
    assert!(writes(false) && !writes(true));
}

#[test]
fn a_minority_enters_no_view_from_a_store_that_may_have_lost_its_rival() {
    let ring_after_reading = |may_be_rolled_back| {
        let mut a = member_a(first_view());
        a.read_store(SECOND);
        a.store_read(stored(second_view(1), may_be_rolled_back), SECOND);
        a.view.ring.number
    };
    assert_eq!([false, true].map(ring_after_reading), [2, 1]);
}

#[test]
fn a_leaver_tells_all_its_neighbours_that_the_next_view_has_taken_effect() {
    let mut a = member_a(first_view());
    a.meet(1..4);
    sent(&mut a);

    let mut next = second_view(1);
    next.members.remove(0);
    a.offer(Arc::new(next), SECOND);
    let told = sent(&mut a).into_iter().filter(|(_, body)| matches!(body, Body::Announce));
    assert_eq!(BTreeSet::from_iter(told.map(|(to, _)| to.0)), BTreeSet::from([1, 2, 3]));
}

/// Hung trainers excuse themselves at each report that they hear, and so would echo one another.
#[test]
fn a_member_that_asks_again_to_be_evicted_says_nothing_more() {
    let mut a = member_a(first_view());
    a.excuse(crate::Reason::Idle, SECOND);
    assert!(sent(&mut a).iter().any(|(_, body)| matches!(body, Body::Stopped(_))));
    a.excuse(crate::Reason::Idle, SECOND);
    assert!(sent(&mut a).is_empty());
}

#[test]
fn a_healthy_ring_that_reads_another_runs_view_ends_at_once() {
    let mut a = member_a(first_view());
    a.read_store(SECOND);
    a.store_read(stored(View { run: 1, ..first_view() }, false), SECOND);
    assert!(a.outputs.iter().any(|output| matches!(output, Output::Replaced)));
}

#[test]
fn a_member_that_has_stood_still_for_long_goes_through_the_store() {
    let mut a = member_a(first_view());
    a.wake(2 * SECOND, 2 * SECOND);
    assert!(a.attempt().is_some());
    a.wake(20 * SECOND, 22 * SECOND);
    assert!(a.attempt().is_none());
}

#[test]
fn a_ring_stops_before_newcomers_may_replace_it_unless_it_reaches_the_store() {
    let stops_at = |store_is_lost_at| {
        let mut a = member_a(first_view());
        (0..2000).find(|&seconds| {
            let now = seconds * SECOND;
            a.wake(SECOND, now);
            a.tick(now);
            let is_up = seconds < store_is_lost_at;
            a.store_read(if is_up { stored(first_view(), false) } else { Err(String::new()) }, now);
            a.is_stopped()
        })
    };
    assert_eq!([1, 1001, 2000].map(stops_at), [Some(451), Some(1451), None]);
}

#[test]
fn of_two_rivals_that_have_both_taken_effect_one_ends() {
    let [mut first, mut second] = [1, 2].map(|nonce| member_a(second_view(nonce)));
    let ends_on_reading = |member: &mut Consensus, view| {
        member.read_store(SECOND);
        member.store_read(stored(view, false), SECOND);
        member.outputs.iter().any(|output| matches!(output, Output::Replaced))
    };
    assert!(!ends_on_reading(&mut first, second_view(2)), "it may never have taken effect");
    first.put_view_back(7);
    let Some(Output::SwapStore { view, .. }) = first.outputs.pop_back() else { panic!() };
    assert!(ends_on_reading(&mut second, (*view).clone()));
}

#[test]
fn a_caller_that_abstained_is_not_told_that_its_gradient_has_counted() {
    let mut a = member_a(first_view());
    for (round, abstains) in (0..).zip([false, true, false]) {
        a.hand_in(SECOND);
        if abstains {
            a.withdraw(false, SECOND);
            a.hand_in_nothing(SECOND);
        }
        a.tick_skipping(SECOND);
        a.contributed();
        a.skipping.attendance.close(MemberSet::default());
        a.commit(ResultDigest::default(), None, SECOND);
        assert_eq!(a.gradient_has_counted(round), Some(!abstains));
    }
}

#[test]
fn word_of_damage_outlasts_an_eviction() {
    let mut a = member_a(first_view());
    a.report_damage(1);
    let mut without_a = second_view(1);
    without_a.members.remove(0);
    a.offer(Arc::new(without_a), SECOND);
    assert_eq!((a.rank(), a.unannounced_damage()), (None, vec!["a".to_owned()]));
}

#[test]
fn a_leaver_waits_for_its_flush_to_be_carried_out_since_that_may_tell_of_damage() {
    let mut a = member_a(first_view());
    a.leave(Duration::ZERO);
    a.note_store_is_up(SECOND);
    a.commit(ResultDigest { flushed: true, ..ResultDigest::default() }, None, SECOND);
    a.tick_leaving(SECOND);
    assert!(!a.is_clear());
    a.outputs.clear();
    a.tick_leaving(SECOND);
    assert!(a.is_clear());
}

/// The later launch counts its generations from zero again.
#[test]
fn a_doubted_store_shows_a_run_that_it_has_been_replaced_whatever_its_generation() {
    let mut old = first_view();
    old.launch.generation = 1;
    let new = View { run: 1, ..first_view() }.following(Some(&old));
    let is_replaced = |ours: &View, theirs: &View| {
        let mut a = member_a(ours.clone());
        a.read_store(SECOND);
        a.store_read(stored(theirs.clone(), true), SECOND);
        a.outputs.iter().any(|output| matches!(output, Output::Replaced))
    };
    assert_eq!([is_replaced(&old, &new), is_replaced(&new, &old)], [true, false]);
}

#[test]
fn a_leaver_relays_after_a_second_though_the_store_is_silent() {
    let mut a = member_a(first_view());
    a.leave(Duration::ZERO);
    a.tick_leaving(SECOND);
    assert_eq!([SECOND, 2 * SECOND].map(|now| a.awaits_first_test(now)), [true, false]);
}

#[test]
fn a_store_that_refuses_the_test_stops_no_ring_and_still_renews_its_lease() {
    let mut a = member_a(first_view());
    a.propose(Proposal::Admit { candidate: candidate("e", 4, &[]), ring: a.view.ring });
    for now in (1..1000).map(|seconds| seconds * SECOND) {
        a.wake(Duration::ZERO, now);
        a.tick(now);
        a.store_refused_test();
        a.store_read(stored(first_view(), false), now);
        assert!(!a.is_stopped());
    }
}

/// A link broke before the last commit had come. d has made that commit, and closed.
#[test]
fn a_wait_for_the_last_round_brings_no_view_once_that_has_committed() {
    let writes = |has_more_to_do| {
        let quorum = Quorum::at_least(4, 2);
        let mut a = member_a(View { quorum, ..first_view() });
        let result = ResultDigest::default();
        a.hand_in(Duration::ZERO);
        a.progress = Progress::Ready(result);
        a.skipping.attendance.close(MemberSet::default());
        a.suspect(Incarnation(3), Fault::Broken, Duration::ZERO);
        a.tick(Duration::ZERO);

        let position = a.position.after(a.view.ring, result);
        let mut reports = Reports::default();
        let report = Report { position, progress: Progress::Partial };
        reports.reports.insert(report, (1..4).collect());
        reports.excused.insert(3, Reason::Closed);
        a.hear_reports(1, &reports, Duration::ZERO);
        assert_eq!(a.position, position);
        if has_more_to_do {
            a.hand_in(Duration::ZERO);
        }
        for now in (1..10).map(|seconds| seconds * SECOND) {
            a.tick(now);
            a.store_read(stored(first_view(), false), now);
        }
        a.outputs.iter().any(|output| matches!(output, Output::SwapStore { .. }))
    };
    assert_eq!([false, true].map(writes), [false, true]);
}

#[test]
fn overload_does_not_prolong_the_patience_of_a_run_in_lockstep() {
    let time_to_loss = |patience: u32, timers_late_by: Duration| {
        let mut a = member_a(View { is_lockstep: true, ..first_view() });
        a.set_lockstep_patience(patience * SECOND);
        let (freeze, mut now) = (30 * SECOND, Duration::ZERO);
        while !a.knows_of_a_loss() && now < 600 * SECOND {
            now = a.next_look() + timers_late_by;
            let (peer, round_trip, is_lossy) = (Incarnation(1), Duration::ZERO, false);
            let silent_for = now.saturating_sub(freeze);
            a.look(
                &[LinkSample {
                    peer,
                    silent_for,
                    worst_silent_for: silent_for,
                    round_trip,
                    is_lossy,
                    awaits_ack: false,
                }],
                now,
            );
            if a.outputs.drain(..).any(|output| matches!(output, Output::Silent(_))) {
                a.suspect(peer, Fault::Silent, now);
            }
            a.tick(now);
        }
        now - freeze
    };
    for (patience, late_ms) in [(5, 0), (5, 30), (5, 90), (60, 90)] {
        let time = time_to_loss(patience, Duration::from_millis(late_ms));
        assert!((patience * SECOND..(patience + 2) * SECOND * 11 / 10).contains(&time), "{time:?}");
    }
}

/// The seconds at which an evicted worker asks for a comparison, until it is cleared or ten minutes
/// have passed. Others' links carry 1, but the comparison that convicted it read `first_usual`.
fn comparisons(rate: f64, first_usual: f64) -> (Vec<u32>, bool) {
    let (me, timing) = (candidate("e", 4, &[]).worker, member_a(first_view()).timing);
    let mut outsider = Consensus::new(me, timing, Arc::new(first_view()), Duration::ZERO);
    let mut link = SlowLink::default();
    link.measured(0.1, Some(first_usual), Duration::ZERO);
    let seconds = Vec::from_iter((1..600).filter(|&second| {
        let Some(probe) = link.tick(&mut outsider, false, second * SECOND) else { return false };
        link.measured(rate, (probe == Probe::BothLinks).then_some(1.0), second * SECOND);
        probe == Probe::BothLinks
    }));
    (seconds, link.is_slow())
}

#[test]
fn one_comparison_that_read_too_high_does_not_keep_a_mended_link_out() {
    assert_eq!(comparisons(0.9, 1.3), (vec![8], false));
}

#[test]
fn a_link_that_stays_slow_costs_the_ring_few_comparisons() {
    assert_eq!(comparisons(0.3, 1.0), (vec![], true));
    let (seconds, is_slow) = comparisons(0.7, 1.0);
    assert!(is_slow && seconds.len() <= 7, "{seconds:?}");
}

#[test]
fn a_link_is_cleared_once_it_is_as_fast_as_the_others_have_become() {
    let (_, is_slow) = comparisons(1.0, 2.5);
    assert!(!is_slow, "it is still out after ten minutes");
}
