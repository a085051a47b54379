//! From the reports of a stopped ring to the view of the next. Pure functions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::blocked::Blocked;
use crate::consensus::Inherited;
use crate::handover::Parts;
use crate::quorum::Quorum;
use crate::reports::{Progress, Reports};
use crate::set::MemberSet;
use crate::succession::{Standing, check_acks};
use crate::view::{
    Absentee, Incarnation, Launch, Member, Peer, Position, Reason, ResidualVersion, RingId, Split,
    View, WriteOff, fingerprint,
};

const WRITE_OFFS_KEPT: usize = 1024;
const STRAYS_KEPT: usize = 16;

/// A worker that asks for admission.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    pub worker: Peer,
    /// The versions of its residual that it can produce.
    pub holds: Vec<ResidualVersion>,
    /// The members of the ring that it asks, whose end it has proved on its own machine.
    pub ended: MemberSet,
    /// It takes part in no further round, and asks only to be listed as having left.
    pub leaves: bool,
}

impl Candidate {
    pub fn new(worker: Peer, holds: Vec<ResidualVersion>) -> Self {
        Self { worker, holds, ended: MemberSet::default(), leaves: false }
    }
}

/// A worker that waits for the job's first ring.
#[derive(Clone, Debug, PartialEq)]
pub struct Founder {
    pub worker: Peer,
    /// The norm of the residual that an earlier run has left in its files, or zero.
    pub leftover: f64,
}

impl From<Peer> for Founder {
    fn from(worker: Peer) -> Self {
        Self { worker, leftover: 0.0 }
    }
}

/// Something that takes effect only through a view.
#[derive(Clone, Debug, PartialEq)]
pub enum Proposal {
    /// Good only for the ring that the candidate saw, so that a delayed one changes nothing.
    Admit {
        candidate: Candidate,
        ring: RingId,
    },
    WriteOff {
        of: Incarnation,
    },
    /// This member has closed, too late for the view that still lists it.
    Closed {
        of: Incarnation,
    },
    /// This leaver has closed before it had handed all its residual over.
    GaveUp {
        of: Incarnation,
    },
    /// This member dropped a part of its residual, of unknown norm, in the ring of this number.
    Damaged {
        /// The step that dropped it, unless only its file has told us.
        step: Option<u64>,
        worker: String,
        ring: u32,
    },
    /// The operator's word, as the store had it beside this ring's view.
    Gone {
        workers: BTreeSet<Incarnation>,
        ring: RingId,
    },
    /// This member's link is no longer slow.
    Recovered {
        of: Incarnation,
    },
}

/// What the store has of the view of the ring that has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StoreState {
    Current,
    /// It holds the view, but may have lost a later one.
    MaybeRolledBack,
    Lost,
}

/// Everything that the next view is computed from.
pub struct Decision<'a> {
    pub view: &'a View,
    pub reports: &'a Reports,
    pub proposals: &'a [Proposal],
    /// As the writer knows it.
    pub inherited: &'a Inherited,
    /// The rank of the member that will write it.
    pub writer: usize,
    /// Unlike that of any other view that may be written for this ring.
    pub nonce: u32,
    pub memory: StoreState,
    /// Absent workers have had time to ask for admission.
    pub absent_had_time: bool,
}

impl Decision<'_> {
    pub fn next_view(&self) -> Result<View, Blocked> {
        let view = self.view;
        let (end, present) = (self.fate(), self.reports.reporters());
        let (going, candidates): (Vec<_>, Vec<_>) =
            self.candidates(&present).into_iter().partition(|it| it.leaves);
        let size = |evicted: &BTreeMap<usize, Reason>| {
            view.members.len() - evicted.len() + candidates.len()
        };
        // A ring with a slow or suspected member may yet commit, and no ring never does.
        let (diverged, is_tie) = self.diverged(end);
        let mut evicted = self.evicted(&present, diverged, end);
        for rank in present.iter().filter(|&rank| self.is_slow(rank)) {
            evicted.entry(rank).or_insert(Reason::Slow);
        }
        // Leavers back this view, and so count towards its quorum. The ring then needs them no more.
        let quorum = self.quorum_without(&evicted, |_| false);
        let after_leaves = self.quorum_without(&evicted, Reason::has_left);
        let caught_up = self.reports.reporters_where(|r| r.position.round >= view.start.round);
        let keeps_caught_up = |evicted: &BTreeMap<usize, Reason>| {
            caught_up.iter().any(|rank| !evicted.contains_key(&rank))
        };
        // But one that keeps both ends of a partition may fail too soon for anyone to come to its
        // aid. A restart or a newcomer is known only to the member that it has asked.
        let has_asked_another = self.reports.proposers.iter().any(|rank| rank != self.writer);
        let awaits_aid = !self.absent_had_time
            && (has_asked_another || view.absent.iter().any(|a| a.reason.may_return()));
        // One wrong result may be a flipped bit. After a second, no retry will help.
        let is_split_again = view.split != Split::No && end.round == view.start.round;
        let mut split = match is_tie {
            true if is_split_again => Split::Deadlocked,
            _ if is_tie || self.is_still_tied() => Split::Tied,
            false if evicted.values().all(|&reason| reason != Reason::Diverged) => Split::No,
            _ => Split::Yes,
        };
        // These must be told that they are out, even if that leaves the ring short.
        let must_go =
            |reason: Reason| reason.has_left() || (reason == Reason::Diverged && is_split_again);
        // In lockstep any other doubt keeps the ring stopped, until it passes or becomes a loss.
        if view.is_lockstep && evicted.values().any(|&reason| reason != Reason::Diverged) {
            return Err(Blocked::too_few(view, size(&evicted), evicted.into_keys()));
        }
        let is_short = |evicted: &BTreeMap<usize, Reason>| {
            size(evicted) + evicted.values().filter(|&&r| must_go(r)).count() < quorum.min_workers
        };
        let last_resorts =
            [Reason::Slow, Reason::Partitioned, Reason::Idle, Reason::NonFinite, Reason::Diverged];
        for doubt in
            last_resorts.into_iter().filter(|&doubt| !(awaits_aid && doubt == Reason::Partitioned))
        {
            if (size(&evicted) < after_leaves.min_workers && !must_go(doubt))
                || !keeps_caught_up(&evicted)
            {
                evicted.retain(|_, reason| *reason != doubt);
            }
        }
        // A store that has forgotten is given even a short ring, so that absent workers find us.
        if is_short(&evicted) && self.memory != StoreState::Lost {
            return Err(Blocked::too_few(view, size(&evicted), evicted.into_keys()));
        }
        check_acks(view, &self.standing(), &self.likely_acks())?;
        if !keeps_caught_up(&evicted) {
            return Err(Blocked::NobodyCaughtUp);
        }
        let leavers = evicted.iter().filter(|&(&rank, reason)| {
            reason.has_left() && !self.is_said_gone(self.incarnation(rank))
        });
        let is_backed = size(&evicted) + leavers.count() >= quorum.min_workers;

        let mut next = self.successor(end, &evicted);
        for candidate in candidates {
            next.admit(candidate);
        }
        // A view that lacks a quorum cannot lower the size, and so keeps those that hold its places.
        let is_given_up =
            |it: &Absentee| self.is_given_up(it) && (is_backed || !it.reason.keeps_its_place());
        let goes =
            |absentee: &Absentee| going.iter().any(|it| it.worker.name == absentee.worker.name);
        let holders = next.absent.iter().filter(|it| it.reason.keeps_its_place());
        let awaited = holders.filter(|it| !(is_given_up(it) || goes(it))).count();
        if is_backed {
            let members = next.members.len();
            // A leaver's place goes with it, and not to an absentee whose own has been filled.
            let has_left = |it: &&Absentee| it.reason.has_left() || self.has_closed_leaving(it);
            let was_member = |it: &&Absentee| view.rank_of(it.worker.incarnation).is_some();
            let left = next.absent.iter().filter(was_member).filter(has_left).count();
            let places = (members + awaited).min(view.quorum.workers - left);
            next.quorum = after_leaves.within(places).of_ring(members);
        }
        // One side of a tie must not step alone, nor have the round commit on its own word.
        let is_alone = next.members.len() == 1 && !next.is_short();
        if split == Split::Tied && (is_alone || (!is_tie && end.round > view.start.round)) {
            split = Split::Deadlocked;
        }
        (next.restored, next.split) = (self.memory != StoreState::Current, split);
        going.into_iter().for_each(|candidate| next.let_go(candidate));
        next.write_off_where(|absentee| {
            (absentee.reason == Reason::Left && absentee.is_clear(end.epoch))
                || is_given_up(absentee)
        });
        next.write_off_the_closed();
        for proposal in self.proposals {
            if let Proposal::Damaged { worker, step, .. } = proposal {
                let (worker, ring) = (worker.clone(), next.ring.number);
                let step = step.unwrap_or(next.start.step);
                next.write_offs.push(WriteOff { worker, norm: f64::NAN, step, ring });
            }
        }
        Ok(next.put_in_order())
    }

    /// The quorum without the workers that are said to be gone, and those that go for such a reason.
    fn quorum_without(
        &self,
        evicted: &BTreeMap<usize, Reason>,
        departs: impl Fn(Reason) -> bool,
    ) -> Quorum {
        let awaited = self.view.absent.iter().filter(|it| it.reason.keeps_its_place());
        let places = self.view.members.len() + awaited.clone().count();
        let evicted = evicted.iter().map(|(&rank, &reason)| (self.incarnation(rank), reason));
        let out = evicted.chain(awaited.map(|it| (it.worker.incarnation, it.reason)));
        let departures =
            out.filter(|&(it, reason)| self.is_said_gone(it) || departs(reason)).count();
        let quorum = self.view.quorum;
        if departures == 0 { quorum } else { quorum.within(places - departures) }
    }

    fn is_given_up(&self, absentee: &Absentee) -> bool {
        let of = absentee.worker.incarnation;
        self.proposals.contains(&Proposal::WriteOff { of })
            || self.proposals.contains(&Proposal::GaveUp { of })
            || self.has_closed_leaving(absentee)
    }

    /// A leaver that closes before it has been let go has left all the same.
    fn has_closed_leaving(&self, Absentee { worker, reason, .. }: &Absentee) -> bool {
        let rank = || self.view.rank_of(worker.incarnation);
        *reason == Reason::Closed && rank().is_some_and(|it| self.reports.leaving.contains(it))
    }

    fn is_said_gone(&self, worker: Incarnation) -> bool {
        self.proposals.iter().any(|proposal| match proposal {
            Proposal::Gone { workers, .. } => workers.contains(&worker),
            _ => false,
        })
    }

    /// One that must end, or has left, is still told so, should it be alive after all.
    fn reason_of(&self, Absentee { worker, reason, .. }: &Absentee) -> Reason {
        let is_missed = reason.may_return() || matches!(reason, Reason::Died | Reason::Closed);
        match *reason {
            _ if is_missed && self.is_said_gone(worker.incarnation) => Reason::Gone,
            reason => self.unless_closed(worker.incarnation, reason),
        }
    }

    fn unless_closed(&self, of: Incarnation, reason: Reason) -> Reason {
        let is_missed = matches!(reason, Reason::Died | Reason::Silent);
        let has_closed = is_missed && self.proposals.contains(&Proposal::Closed { of });
        if has_closed { Reason::Closed } else { reason }
    }

    /// Where the ring ends. A round that any reporter committed stands. Otherwise the attempt in
    /// flight commits if every reporter is ready with one result digest, since a member that we
    /// cannot hear may have committed it. If one is not, it never voted, and nobody has committed.
    ///
    /// Nor has anybody if all have reported. In lockstep the attempt is then made again, since its
    /// votes choose widths, and a fault must not change any bits by losing them.
    fn fate(&self) -> Position {
        let latest = self.reports.latest().unwrap_or_default().max(self.view.start);
        if self.view.is_lockstep && self.reports.reporters().len() == self.view.members.len() {
            return latest;
        }
        match Vec::from_iter(self.reports.reports.keys())[..] {
            [only] if only.position == latest => match only.progress {
                Progress::Ready(result) if !result.mixed => latest.after(self.view.ring, result),
                _ => latest,
            },
            _ => latest,
        }
    }

    /// Whether this ring began with a tie, and no two members are known to have agreed since.
    fn is_still_tied(&self) -> bool {
        let round = self.view.start.round;
        self.view.split == Split::Tied
            && self.reports.latest().is_none_or(|latest| latest.round <= round)
            && self.reports.ready_with(round).all(|(_, members)| members.len() < 2)
    }

    fn standing(&self) -> Standing {
        match self.memory {
            StoreState::Current => Standing::First { buried: self.reports.surely_dead() },
            StoreState::MaybeRolledBack | StoreState::Lost => Standing::MaybeRolledBack,
        }
    }

    /// A view is written only if it can take effect, since those who acknowledge it can acknowledge
    /// no other.
    fn likely_acks(&self) -> MemberSet {
        let (reporters, dead) = (self.reports.reporters(), self.reports.dead());
        reporters
            .iter()
            .filter(|&m| !dead.contains(m) && !self.reports.acknowledged_a_successor(m))
            .collect()
    }

    fn applicants(&self) -> impl Iterator<Item = &Candidate> {
        self.proposals.iter().filter_map(|proposal| match proposal {
            Proposal::Admit { candidate, ring } if *ring == self.view.ring => Some(candidate),
            _ => None,
        })
    }

    /// Those that ask for admission, less any whose name a present, living member still bears.
    fn candidates(&self, present: &MemberSet) -> Vec<&Candidate> {
        let mut by_name = BTreeMap::new();
        by_name.extend(self.applicants().map(|c| (c.worker.name.as_str(), c)));
        let dead = self.reports.dead();
        for rank in present.iter().filter(|&rank| !dead.contains(rank)) {
            by_name.remove(self.view.name(rank));
        }
        by_name.into_values().collect()
    }

    fn is_slow(&self, rank: usize) -> bool {
        let recovered =
            self.proposals.contains(&Proposal::Recovered { of: self.incarnation(rank) });
        self.reports.excused.get(&rank) == Some(&Reason::Slow)
            || (self.view.members[rank].slow && !recovered)
    }

    fn incarnation(&self, rank: usize) -> Incarnation {
        self.view.members[rank].worker.incarnation
    }

    fn evicted(
        &self,
        present: &MemberSet,
        diverged: Vec<(usize, Reason)>,
        end: Position,
    ) -> BTreeMap<usize, Reason> {
        let mut evicted = self.reports.excused.clone();
        for rank in (0..self.view.members.len()).filter(|&rank| !self.reports.has_closed(rank)) {
            if self.reports.gone.contains(rank) {
                let is_said = self.is_said_gone(self.incarnation(rank));
                evicted.insert(rank, if is_said { Reason::Gone } else { Reason::Died });
            } else if !present.contains(rank) {
                evicted.insert(rank, Reason::Silent);
            }
        }

        for (rank, reason) in diverged {
            evicted.entry(rank).or_insert(reason);
        }

        let partitions = Vec::from_iter(self.reports.partitions(|r| !evicted.contains_key(&r)));
        let ends = self.one_end_of_each(&partitions, end);
        evicted.extend(ends.into_iter().map(|rank| (rank, Reason::Partitioned)));
        evicted
    }

    /// The members that are ready with another result than the one that the ring stands by. It first
    /// settles on an epoch, and then on one of that epoch's results. Also says whether all have spoken, and
    /// yet no result prevails. Nobody is blamed for such a tie.
    ///
    /// Workers that found no checkpoint must not outvote one that did, and train from scratch. Nor
    /// may new members undo a rollback: their copies are from just before it, and they fetch others.
    /// Nor may leavers, which cannot load anything, or members whose callers have yet to come to it.
    fn diverged(&self, end: Position) -> (Vec<(usize, Reason)>, bool) {
        let is_new = |rank| self.view.is_new(rank, end) || self.reports.newborn.contains(rank);
        let may_yet_load = |rank| self.reports.without_gradient.contains(rank);
        let camps = Vec::from_iter(self.reports.ready_with(end.round));
        let latest_epoch = camps.iter().map(|(result, _)| result.epoch).max();
        let of_epoch = |epoch| camps.iter().filter(move |(result, _)| result.epoch == epoch);
        let support = |&epoch: &u64| {
            let cannot_load = |rank| self.reports.leaving.contains(rank);
            let has_say =
                |rank| Some(epoch) == latest_epoch || !may_yet_load(rank) && !cannot_load(rank);
            let members = of_epoch(epoch).flat_map(|(_, members)| members.iter());
            let has_resumed = end.round == 0 && epoch > 0;
            (has_resumed, members.filter(|&rank| !is_new(rank) && has_say(rank)).count(), epoch)
        };
        let Some(epoch) = camps.iter().map(|(result, _)| result.epoch).max_by_key(support) else {
            return (Vec::new(), false);
        };

        // Two that agree are believed before one. But copies may share a fault of their donor's.
        let weight = |members: &MemberSet| {
            (members.len() > 1, members.iter().filter(|&rank| !is_new(rank)).count(), members.len())
        };
        let best = of_epoch(epoch).max_by_key(|(_, members)| weight(members));
        let (winner, winners) = best.expect("some member is of that epoch");
        // Those that were stopped before they had a result will speak in the next attempt.
        let ready = camps.iter().map(|(_, members)| members.len()).sum::<usize>();
        let is_final = ready == self.reports.reporters().len();
        let is_outvoted = |members| winners.len() > 1 && weight(members) < weight(winners);
        let is_tie =
            of_epoch(epoch).any(|(result, members)| result != winner && !is_outvoted(members));
        let losers =
            camps.iter().filter(|(result, members)| result.epoch != epoch || is_outvoted(members));
        let losers = losers.flat_map(|(result, members)| {
            members.iter().filter_map(move |rank| match result.epoch < epoch {
                true if self.reports.leaving.contains(rank) => Some((rank, Reason::MissedRollback)),
                true if is_new(rank) || may_yet_load(rank) => None,
                _ => Some((rank, Reason::Diverged)),
            })
        });
        (losers.collect(), is_tie && is_final)
    }

    /// Of two live members that cannot reach each other, one must go: first one that was lately out
    /// of touch or has just been admitted, then one that may be deaf, then whoever is at the end of
    /// most partitions. Ties all break the same way, so that one side of a partition stays whole.
    /// The writer stays, or the new ring might have no member that can ever hear of it.
    fn one_end_of_each(&self, partitions: &[[usize; 2]], end: Position) -> BTreeSet<usize> {
        let is_unproven = |rank| self.reports.lapsed.contains(rank) || self.view.is_new(rank, end);
        let may_be_deaf = |rank| !self.reports.hearing.contains(rank);
        let (mut chosen, mut open) = (BTreeSet::new(), partitions.to_vec());
        loop {
            let mut counts = vec![0; self.view.members.len()];
            open.iter().flatten().for_each(|&rank| counts[rank] += 1);
            let ends = open.iter().flatten().copied().filter(|&rank| rank != self.writer);
            let Some(worst) = ends.max_by_key(|&r| (is_unproven(r), may_be_deaf(r), counts[r], r))
            else {
                break;
            };
            chosen.insert(worst);
            open.retain(|ends| !ends.contains(&worst));
        }
        // Later choices can make an earlier one needless.
        for rank in chosen.clone() {
            let mut others = partitions.iter().filter(|ends| ends.contains(&rank)).flatten();
            if others.all(|other| chosen.contains(other)) {
                chosen.remove(&rank);
            }
        }
        chosen
    }

    /// Of a member's residual once the ring has ended. That of an aborted attempt is passed over,
    /// and so is one that is more than a step old, as from a neighbour in an earlier ring.
    fn norm(&self, rank: usize, version: ResidualVersion, end: Position) -> f64 {
        let oldest = version.counted.map_or(0, |sum| sum.round).min(end.round);
        // A norm of zero is not announced, so only the one that came with its last sum is believed.
        let is_of_last_sum = |round| version.counted.is_some_and(|sum| round == sum.round + 1);
        let mut heard = self.reports.norms.range((rank, oldest)..=(rank, end.round));
        let heard = heard.rfind(|&(&(_, round), &norm)| norm != 0.0 || is_of_last_sum(round));
        if version.is_zero(end.epoch) { 0.0 } else { heard.map_or(f64::NAN, |(_, &norm)| norm) }
    }

    /// Whether a member only seems to be at a partition, since it reported just before its end. It
    /// has said nothing of that partition, as one that is alive does.
    fn fell_silent(&self, rank: usize, reason: Reason) -> bool {
        let reporters = self.reports.reporters();
        let mut partitions = self.reports.partitions(|it| reporters.contains(it));
        reason == Reason::Partitioned
            && !self.reports.excused.contains_key(&rank)
            && !self.reports.hearing.contains(rank)
            && partitions.all(|[_, observer]| observer != rank)
    }

    /// The same workers and residual versions as of `end`, with those evicted among the absent.
    fn successor(&self, end: Position, evicted: &BTreeMap<usize, Reason>) -> View {
        let mut next = self.view.emptied(self.nonce, end);
        let handed = self.inherited.before(end.step);
        for absentee in &mut next.absent {
            absentee.gone = absentee.gone.with(handed.of(absentee.worker.incarnation));
            absentee.reason = self.reason_of(absentee);
        }
        for (rank, member) in self.view.members.iter().enumerate() {
            let (worker, version) = (member.worker.clone(), self.view.version_at(rank, end));
            let gone = self.view.gone_at(rank, end);
            match evicted.get(&rank) {
                None => {
                    next.members.push(Member { worker, version, gone, slow: self.is_slow(rank) })
                }
                Some(&reason) => {
                    let norm = self.norm(rank, version, end);
                    let reason =
                        if self.fell_silent(rank, reason) { Reason::Silent } else { reason };
                    let reason = self.unless_closed(worker.incarnation, reason);
                    next.absent.push(Absentee { worker, version, gone, ended: end, reason, norm });
                }
            }
        }
        next
    }
}

/// The successor of a short `view` whose members are all dead, as written by a worker outside it
/// that has the model of its start. No round commits in a short view, so that model is the latest.
pub fn take_over(view: &View, candidate: &Candidate, nonce: u32) -> View {
    let (reports, memory) = (&Reports::default(), StoreState::Current);
    let decision = Decision {
        view,
        reports,
        proposals: &[],
        inherited: &Inherited::default(),
        writer: 0,
        nonce,
        memory,
        absent_had_time: true,
    };
    let all_dead = (0..view.members.len()).map(|rank| (rank, Reason::Died)).collect();
    let mut next = decision.successor(view.start, &all_dead);
    next.admit(candidate);
    next.put_in_order()
}

/// The first ring of a new run, called `run`, which must be drawn at random.
///
/// Even if the same workers have just run a job of this name, it starts at step 0, and their
/// residuals are written off. They belong to a model that died with the last process to hold it.
pub fn bootstrap(founders: &[Founder], quorum: Quorum, run: u64) -> View {
    let mut view = View {
        run,
        earlier_runs: Vec::new(),
        launch: Launch::default(),
        is_lockstep: false,
        ring: RingId { number: 1, nonce: fingerprint([run]) },
        quorum: quorum.of_ring(founders.len()),
        start: Position::default(),
        members: Vec::new(),
        absent: Vec::new(),
        strays: Vec::new(),
        write_offs: Vec::new(),
        restored: false,
        split: Split::No,
        is_put_back: false,
        said_gone: BTreeSet::new(),
    };
    for Founder { worker, leftover } in founders {
        view.admit(&Candidate::new(worker.clone(), Vec::new()));
        if *leftover != 0.0 {
            let worker = worker.name.clone();
            view.write_offs.push(WriteOff { worker, norm: *leftover, step: 0, ring: 1 });
        }
    }
    view.put_in_order()
}

/// The edits that build the next view.
impl View {
    fn emptied(&self, nonce: u32, start: Position) -> Self {
        let ring = RingId { number: self.ring.number + 1, nonce };
        Self { ring, start, members: Vec::new(), restored: false, ..self.unmarked() }
    }

    fn admit(&mut self, candidate: &Candidate) {
        let name = &candidate.worker.name;
        let is_lost = |a: &Absentee| !candidate.holds.contains(&a.version) || a.gone == Parts::ALL;
        self.write_off_where(|a| a.worker.name == *name && is_lost(a));
        let zero = ResidualVersion { opened: self.ring.number, ..ResidualVersion::default() };
        let (version, gone) =
            self.absentee(name).map_or((zero, Parts::NONE), |a| (a.version, a.gone));
        self.absent.retain(|absentee| absentee.worker.name != *name);
        self.strays.retain(|stray| stray != name);
        self.members.push(Member { worker: candidate.worker.clone(), version, gone, slow: false });
    }

    /// An absentee's version is settled, so heirs can fetch it though its worker stays behind.
    fn let_go(&mut self, Candidate { worker, holds, .. }: &Candidate) {
        for absentee in self.absent.iter_mut().filter(|it| it.worker.name == worker.name) {
            (absentee.worker, absentee.reason) = (worker.clone(), Reason::Left);
        }
        self.write_off_where(|it| it.worker == *worker && !holds.contains(&it.version));
    }

    /// They have freed their residuals. They stay listed, or nothing would ever free their places.
    fn write_off_the_closed(&mut self) {
        let epoch = self.start.epoch;
        let is_new = |it: &Absentee| it.reason == Reason::Closed && !it.version.is_zero(epoch);
        let version = ResidualVersion { opened: self.ring.number, ..ResidualVersion::default() };
        let emptied = |it: &Absentee| Absentee { version, norm: 0.0, ..it.clone() };
        let closed = Vec::from_iter(self.absent.iter().filter(|it| is_new(it)).map(emptied));
        self.write_off_where(is_new);
        self.absent.extend(closed);
    }

    fn write_off_where(&mut self, lost: impl Fn(&Absentee) -> bool) {
        let (Position { step, epoch, .. }, ring) = (self.start, self.ring.number);
        let lost = Vec::from_iter(self.absent.extract_if(.., |a| lost(a)));
        let strays = lost.iter().filter(|a| a.reason.may_return());
        self.strays.extend(strays.map(|a| a.worker.name.clone()));
        let owed = lost.into_iter().filter(|a| !a.is_clear(epoch) && a.norm != 0.0);
        let write_offs =
            owed.map(|a| WriteOff { norm: a.norm_left(), worker: a.worker.name, step, ring });
        self.write_offs.extend(write_offs);
    }

    fn put_in_order(mut self) -> Self {
        // A machine goes where its first member's name does, so the order owes nothing to
        // addresses.
        self.members.sort_by(|a, b| a.worker.name.cmp(&b.worker.name));
        let mut machines = BTreeMap::new();
        for (index, member) in self.members.iter().enumerate() {
            machines.entry(member.worker.address.ip()).or_insert(index);
        }
        self.members.sort_by_cached_key(|Member { worker, .. }| {
            (worker.rack.clone(), machines[&worker.address.ip()])
        });
        let surplus = self.write_offs.len().saturating_sub(WRITE_OFFS_KEPT);
        let old = self.write_offs.iter().take_while(|lost| lost.ring != self.ring.number).count();
        self.write_offs.drain(..surplus.min(old));
        self.strays.drain(..self.strays.len().saturating_sub(STRAYS_KEPT));
        self
    }
}

#[cfg(test)]
pub(crate) mod tests;
