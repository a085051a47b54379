//! A member's calls to the store: reading it, and writing the next view to it.

use std::sync::Arc;
use std::time::Duration;

use super::{Consensus, Output, Phase, StoreCall, Stored};
use crate::blocked::Blocked;
use crate::decide::{Candidate, Decision, StoreState, take_over};
use crate::lockstep::LEAST_PAUSE;
use crate::rendezvous::{REFUSED_FOR, SILENT_FOR};
use crate::set::MemberSet;
use crate::succession::{Standing, Successor};
use crate::view::{View, fingerprint};

const OUT_OF_REACH: &str = "the ring's first members cannot reach it, and their logs say why";

impl Consensus {
    pub(super) fn read_store(&mut self, now: Duration) {
        self.call_store(!self.proposals.is_empty(), now);
    }

    /// A ring that has stopped has nothing to lose, so each of its reads passes for a test.
    pub(super) fn call_store(&mut self, tests: bool, now: Duration) {
        if self.store_call.is_none() {
            let (asked_in, held_proposals) = (self.view.ring, !self.proposals.is_empty());
            let surely_dead = self.surely_dead();
            let (is_a_test, tests) = (tests || self.is_stopped(), tests && !self.is_stopped());
            self.store_call = Some(StoreCall::Read {
                asked_in,
                held_proposals,
                is_a_test,
                is_refused: false,
                surely_dead,
            });
            self.store_watched = now;
            self.outputs.push_back(Output::ReadStore { tests });
        }
    }

    pub(super) fn swap_store(&mut self, version: u64, view: Arc<View>) {
        self.store_call = Some(StoreCall::Swap);
        self.outputs.push_back(Output::SwapStore { version, view });
    }

    pub(super) fn put_view_back(&mut self, version: u64) {
        self.store_forgot = None;
        self.swap_store(version, Arc::new(View { is_put_back: true, ..self.view.unmarked() }));
    }

    /// This process has stood still for `pause`. If the whole ring has, a new run may have taken its
    /// place. So after a long one it stops, since the next ring must come through the store.
    pub fn wake(&mut self, pause: Duration, now: Duration) {
        if self.view.is_lockstep && pause >= LEAST_PAUSE {
            self.wake_in_lockstep(pause, now);
        }
        if pause > (2 * self.heartbeat_timeout()).clamp(REFUSED_FOR, SILENT_FOR / 2) {
            self.stop(now);
        }
        if self.lapsed_lease(now).is_some() {
            self.stop(now);
        }
    }

    /// How long newcomers wait before they replace a run that is silent.
    pub fn set_replace_after(&mut self, time: Duration) {
        self.lease.set_replace_after(time);
    }

    pub fn replace_after(&self) -> Duration {
        self.lease.replace_after
    }

    /// From now on we read the store as the ring's first members do.
    pub fn hold_the_lease(&mut self) {
        self.lease.is_needed = true;
    }

    /// Whether no run can have begun by outwaiting ours.
    pub fn holds_the_lease(&self, now: Duration) -> bool {
        !self.lease.is_over(now)
    }

    /// That time, if we hold the ring's lease and it is over. No round commits without the root.
    pub fn lapsed_lease(&self, now: Duration) -> Option<Duration> {
        (self.rank() == Some(0) && self.lease.is_over(now)).then_some(self.lease.replace_after)
    }

    pub(crate) fn dead(&self) -> MemberSet {
        match &self.phase {
            Phase::Stopped(change) => change.reports.dead(),
            _ => MemberSet::default(),
        }
    }

    fn surely_dead(&self) -> MemberSet {
        match &self.phase {
            Phase::Stopped(change) => change.reports.surely_dead(),
            _ => MemberSet::default(),
        }
    }

    /// We are outside a short ring, have the model of its start, and have found all its members dead.
    /// Call it again for as long as that holds.
    pub fn take_over(&mut self, candidate: Candidate) {
        assert!(self.rank().is_none() && self.view.is_short());
        let has_its_model = self.position.round == self.view.start.round;
        // In lockstep a short ring is the run's end, and we are the one that it names.
        if self.store_call.is_none() && has_its_model && !self.view.is_lockstep {
            let asked_in = self.view.ring;
            self.store_call = Some(StoreCall::ReadToTakeOver { asked_in, candidate });
            self.outputs.push_back(Output::ReadStore { tests: false });
        }
    }

    /// The dead acknowledge no view, so the first successor in a store that has lost nothing can have
    /// no rival. A store that may have lost one may have lost a ring that has stepped.
    fn succeed_the_dead(&mut self, stored: Stored, candidate: &Candidate, now: Duration) {
        let Stored { version, view: Some(view), may_be_rolled_back: false, .. } = stored else {
            return;
        };
        let ours = self.view.ring;
        if view.run != self.view.run {
            self.outputs.push_back(Output::Replaced);
        } else if view.ring == ours {
            self.swap_store(version, Arc::new(take_over(&self.view, candidate, self.nonce(now))));
        } else if view.ring.number == ours.number + 1 && !view.restored {
            self.enter(Arc::new(view.unmarked()), now);
        }
    }

    /// The read that went with it still counts, and renews our lease.
    pub fn store_refused_test(&mut self) {
        if let Some(StoreCall::Read { is_refused, .. }) = &mut self.store_call {
            *is_refused = true;
        }
    }

    pub fn store_read(&mut self, result: Result<Stored, String>, now: Duration) {
        let (asked_in, has_passed, mut surely_dead) = match self.store_call.take() {
            Some(StoreCall::Read {
                asked_in,
                held_proposals,
                is_a_test,
                is_refused,
                surely_dead,
            }) => {
                let has_passed = is_a_test && !is_refused && result.is_ok();
                self.store_is_up = held_proposals && has_passed;
                if is_a_test {
                    self.vouch_for_store(has_passed);
                    self.stay.has_tested_store |= self.is_leaving();
                }
                (asked_in, has_passed, surely_dead)
            }
            Some(StoreCall::ReadToTakeOver { asked_in, candidate }) => {
                if let Some(stored) = result.ok().filter(|_| asked_in == self.view.ring) {
                    self.succeed_the_dead(stored, &candidate, now);
                }
                return;
            }
            _ => return,
        };
        let Stored { version, view, may_be_rolled_back, empty_for } = match result {
            Ok(stored) => stored,
            Err(mut error) => {
                if self.lapsed_lease(now).is_some() {
                    error += "; it has been out of reach for so long that a new run may replace \
                              this one, unless RINGSUM_REPLACE_AFTER=inf";
                }
                return self.block(Blocked::StoreUnreachable(error));
            }
        };
        // A backup from before our run is as good as an empty store.
        let view = view.filter(|it| !(may_be_rolled_back && self.view.succeeds(it)));
        self.lease.renew(self.store_watched);
        if view.is_some() {
            self.alibi.note_view_in_store(self.store_watched);
        }
        if has_passed {
            self.bypass_the_overdue(now);
            self.note_store_is_up(now);
        }
        let ours = self.view.ring;
        match view {
            Some(view) if view.run != self.view.run => self.outputs.push_back(Output::Replaced),
            // The store has lost a write in a way that nobody could see, and both sides have gone on.
            Some(view)
                if view.is_put_back && view.ring.number == ours.number && view.ring != ours =>
            {
                self.outputs.push_back(Output::Replaced);
            }
            // The answer may be older than the view that reached us meanwhile.
            _ if asked_in != ours => {}
            Some(view) if view.ring.number > ours.number => {
                let is_first = !view.restored && !may_be_rolled_back;
                let standing = if is_first {
                    surely_dead.merge(&self.gone_by(&view));
                    Standing::First { buried: surely_dead }
                } else {
                    Standing::MaybeRolledBack
                };
                self.follow(&view, standing, now);
            }
            Some(view) if view.ring == ours && !may_be_rolled_back => {
                self.store_forgot = None;
                self.note_no_later_view();
                self.hear_of_the_gone(&view);
                self.write_next_view(version, StoreState::Current, now);
            }
            Some(view) if view.ring == ours => {
                self.restore(version, StoreState::MaybeRolledBack, now)
            }
            None if empty_for.is_some_and(|age| self.alibi.covers(age, now)) => {
                self.put_view_back(version);
            }
            _ => self.restore(version, StoreState::Lost, now),
        }
    }

    /// Won or lost, we read what came of it. The store may have come back old since our last read.
    pub fn store_swapped(&mut self, result: Result<(), String>, now: Duration) {
        let Some(StoreCall::Swap) = self.store_call.take() else { return };
        match result {
            Ok(()) if self.is_stopped() => self.read_store(now),
            Ok(()) => {}
            Err(error) => self.block(Blocked::StoreUnreachable(error)),
        }
    }

    /// The store holds a later view than ours.
    fn follow(&mut self, view: &View, standing: Standing, now: Duration) {
        let later = Successor { view: Arc::new(view.unmarked()), standing };
        self.stop(now);
        let is_next = later.view.ring.number - 1 == self.view.ring.number;
        // It may have taken effect among workers that we have never met.
        if !is_next || self.successor().is_some() {
            self.outputs.push_back(Output::Seek(later.view.clone()));
        }
        if is_next { self.acknowledge(later, now) } else { self.block(Blocked::Evicted) }
    }

    /// The store, at this version, has lost our view, or cannot vouch that it is the latest.
    fn restore(&mut self, version: u64, memory: StoreState, now: Duration) {
        if self.store_forgot.is_none_or(|(seen, _)| seen != version) {
            self.store_forgot = Some((version, self.position.round));
        }
        // Our next step may be minutes away, and newcomers would meanwhile begin a run of their own.
        if self.is_stopped() || memory == StoreState::Lost {
            self.outputs.push_back(Output::StoreForgot);
        }
        self.write_next_view(version, memory, now);
    }

    fn write_next_view(&mut self, version: u64, memory: StoreState, now: Duration) {
        let Phase::Stopped(change) = &self.phase else { return };
        if change.may_write(now, self.heartbeat_timeout())
            && let Some(view) = self.decide(memory, now)
        {
            self.swap_store(version, Arc::new(view));
        }
    }

    pub(super) fn judge_by_hearsay(&mut self, now: Duration) {
        match self.stop(now).and_then(|change| change.hearsay(now)) {
            Some(Some(memory)) => _ = self.decide(memory, now),
            Some(None) => self.block(Blocked::StoreUnreachable(OUT_OF_REACH.to_owned())),
            None => {}
        }
    }

    /// The next view, if one may be written now.
    fn decide(&mut self, memory: StoreState, now: Duration) -> Option<View> {
        let Phase::Stopped(change) = &self.phase else { return None };
        // Once all have left, there is nobody to make a ring of.
        let is_over = self.has_left() || change.is_winding_down();
        if is_over || !change.may_judge(now, self.heartbeat_timeout()) {
            return None;
        }
        let decision = Decision {
            view: &self.view,
            reports: &change.reports,
            proposals: &self.proposals,
            inherited: &self.inherited,
            writer: self.rank,
            nonce: self.nonce(now),
            memory,
            absent_had_time: change.absent_had_time(now),
        };
        let blocked = match decision.next_view() {
            Ok(view) => return Some(view),
            Err(blocked) => blocked,
        };
        self.stop(now)?.note_store(Some(memory));
        self.block(blocked);
        self.stop(now)?.note_copying();
        None
    }

    fn nonce(&self, now: Duration) -> u32 {
        fingerprint([self.me.incarnation.0, now.as_nanos() as u64])
    }

    pub(super) fn block(&mut self, why: Blocked) {
        let Phase::Stopped(change) = &mut self.phase else { return };
        if let Blocked::StoreUnreachable(_) = why {
            change.note_store(None);
        }
        // A worker that is cut off from everyone should blame the partition, and not the store.
        let present = change.reports.reporters();
        let too_few = (present.len() < self.view.quorum.min_workers).then(|| {
            let missing = (0..self.view.members.len()).filter(|&rank| !present.contains(rank));
            Blocked::too_few(&self.view, present.len(), missing)
        });
        change.blocked = Some(match why {
            Blocked::StoreUnreachable(_) => too_few.unwrap_or(why),
            _ => why,
        });
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::consensus::Timing;
    use crate::decide::tests::candidate;
    use crate::decide::{Proposal, bootstrap};
    use crate::quorum::Quorum;
    use crate::reports::Fault;

    /// Its look at the store was under way when both froze, and is answered as soon as both wake.
    #[test]
    fn a_member_that_wakes_to_find_itself_suspected_does_not_write_its_observer_out() {
        let founders =
            [("a", 0), ("b", 1)].map(|(name, id)| candidate(name, id, &[]).worker.into());
        let view = Arc::new(bootstrap(&founders, Quorum::at_least(2, 1), 0));
        let second = Duration::from_secs(1);
        let timing = Timing {
            heartbeat_timeout: 3 * second,
            step_timeout: 600 * second,
            straggler_wait: crate::StragglerWait::Forever,
        };
        let [mut frozen, mut observer] = [0, 1].map(|rank| {
            Consensus::new(founders[rank].worker.clone(), timing, view.clone(), Duration::ZERO)
        });
        frozen.read_store(Duration::ZERO);
        observer.suspect(frozen.me.incarnation, Fault::Silent, 3 * second);
        observer.tick(3 * second);
        while let Some(output) = observer.poll() {
            if let Output::Send { message, .. } = output {
                frozen.receive(observer.me.incarnation, message, 7 * second);
            }
        }

        let mut writes_at = |now| {
            frozen.tick(now);
            let stored = Stored {
                version: 7,
                view: Some(view.clone()),
                may_be_rolled_back: false,
                empty_for: None,
            };
            frozen.store_read(Ok(stored), now);
            Vec::from_iter(frozen.outputs.drain(..))
                .iter()
                .any(|o| matches!(o, Output::SwapStore { .. }))
        };
        assert!(!writes_at(7 * second) && !writes_at(10 * second));
        assert!(writes_at(13 * second), "it may be the only one that reaches the store");
    }

    /// A ring that waits to step is cut in two. First d and e have the store, which then
    /// loses what they wrote, and comes back to a, b and c empty or with the first view.
    fn both_sides_go_on(min_workers: usize, fault: Fault, is_empty: bool) -> bool {
        let founders = ["a", "b", "c", "d", "e"].into_iter().zip(0..);
        let founders =
            Vec::from_iter(founders.map(|(name, id)| on_its_own_machine(name, id).worker.into()));
        let view = Arc::new(bootstrap(&founders, Quorum::at_least(5, min_workers), 0));
        let timing = Timing {
            heartbeat_timeout: Duration::from_secs(1),
            step_timeout: Duration::MAX,
            straggler_wait: crate::StragglerWait::Forever,
        };
        let goes_on = |side: Range<usize>, mut held: Option<Arc<View>>| {
            let member = |rank: usize| {
                let me = founders[rank].worker.clone();
                let mut member = Consensus::new(me, timing, view.clone(), Duration::ZERO);
                member.meet(0..5);
                member.hand_in(Duration::ZERO);
                for other in (0..5).filter(|other| !side.contains(other)) {
                    member.suspect(founders[other].worker.incarnation, fault, Duration::ZERO);
                }
                if side.len() < min_workers {
                    let candidate = on_its_own_machine("spare", 5);
                    member.propose(Proposal::Admit { candidate, ring: view.ring });
                }
                member
            };
            let mut members = Vec::from_iter(side.clone().map(member));
            for now in (0..500).map(|tick| Duration::from_millis(20 * tick)) {
                for index in 0..members.len() {
                    let from = members[index].me.incarnation;
                    members[index].tick(now);
                    while let Some(output) = members[index].poll() {
                        match output {
                            Output::Send { to, message } => {
                                let reached = members.iter_mut().find(|it| it.me.incarnation == to);
                                reached
                                    .into_iter()
                                    .for_each(|it| it.receive(from, message.clone(), now));
                            }
                            Output::ReadStore { .. } => {
                                let (view, may_be_rolled_back) = (held.clone(), false);
                                let stored = Stored {
                                    version: 7,
                                    view,
                                    may_be_rolled_back,
                                    empty_for: None,
                                };
                                members[index].store_read(Ok(stored), now);
                            }
                            Output::SwapStore { view, .. } => {
                                held = Some(view);
                                members[index].store_swapped(Ok(()), now);
                            }
                            _ => {}
                        }
                    }
                }
            }
            members.iter().any(|member| member.view.ring != view.ring)
        };
        goes_on(3..5, Some(view.clone())) && goes_on(0..3, (!is_empty).then(|| view.clone()))
    }

    fn on_its_own_machine(name: &str, id: u8) -> Candidate {
        let mut candidate = candidate(name, id.into(), &[]);
        candidate.worker.address = ([10, 0, 0, id], 1).into();
        candidate
    }

    #[test]
    fn one_side_of_a_silent_cut_goes_on_though_the_store_forgets() {
        assert!((1..=3).all(|min_workers| !both_sides_go_on(min_workers, Fault::Silent, true)));
    }

    #[test]
    fn one_side_of_a_cut_that_refuses_goes_on_though_the_store_forgets() {
        assert!(!both_sides_go_on(3, Fault::Gone, true), "both sides have gone on");
    }

    /// Expected to fail: see journal/bugs/an-etcd-member-with-an-old-disk.md.
    #[test]
    #[should_panic(expected = "both sides")]
    fn one_side_of_a_cut_goes_on_though_etcd_loses_a_write_and_shows_no_sign() {
        assert!(!both_sides_go_on(2, Fault::Silent, false), "both sides have gone on");
    }

    /// A swap that is delayed until the store is restored can meet the version that a rival met.
    #[test]
    fn rivals_for_one_version_of_the_store_have_different_names() {
        let first_members =
            [candidate("a", 0, &[]), candidate("b", 1, &[])].map(|c| c.worker.into());
        let view = Arc::new(bootstrap(&first_members, Quorum::at_least(2, 1), 0));
        let timing = Timing {
            heartbeat_timeout: Duration::ZERO,
            step_timeout: Duration::MAX,
            straggler_wait: crate::StragglerWait::Forever,
        };

        let [first, second] = [0, 1].map(|rank| {
            let me = first_members[rank].worker.clone();
            let mut member = Consensus::new(me, timing, view.clone(), Duration::ZERO);
            member.suspect(
                first_members[1 - rank].worker.incarnation,
                Fault::Silent,
                Duration::ZERO,
            );
            (0..2).for_each(|second| member.tick(Duration::from_secs(second)));
            let stored = Stored {
                version: 7,
                view: Some(view.clone()),
                may_be_rolled_back: false,
                empty_for: None,
            };
            member.store_read(Ok(stored), Duration::from_secs(1));
            std::iter::from_fn(|| member.poll()).find_map(|output| match output {
                Output::SwapStore { view, .. } => Some(view.ring),
                _ => None,
            })
        });
        assert_ne!(first.unwrap(), second.unwrap());
    }
}
