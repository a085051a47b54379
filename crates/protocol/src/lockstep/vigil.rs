//! Reads the reports of a stopped ring, and says when what it waits for has become a loss.
//!
//! Only time for which this process was running counts, so a pause of ours accuses nobody.

use std::time::Duration;

use super::Cause;
use crate::reports::Reports;
use crate::set::MemberSet;
use crate::view::Reason;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A longer gap between two looks was our own pause.
const LONGEST_LOOK: Duration = Duration::from_millis(250);
/// A finding must stand for this long: for the other deaths of one machine to be heard of, and for
/// a member behind a firewall that is reloading to deny its own.
const SETTLE: Duration = Duration::from_millis(500);
/// The head start that each group of judges gives the group before it. Groups double in size.
const HEAD_START: Duration = Duration::from_millis(200);
/// And that which the smaller side of a cut gives the larger.
const OUTNUMBERED_WAIT: Duration = Duration::from_millis(750);

/// What the member's caller is waiting for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Awaited {
    pub step: bool,
    /// By its index.
    pub collective: Option<u64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Finding {
    pub cause: Cause,
    pub culprits: MemberSet,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub patience: Duration,
    /// For a ring that has all its members, and no store.
    pub store: Duration,
}

#[derive(Clone, Debug)]
pub struct Vigil {
    me: usize,
    limits: Limits,
    looked: Duration,
    /// For how long each member has been unheard, or at one end of a partition.
    troubled_for: Vec<Duration>,
    whole_for: Duration,
    /// For how long our caller has awaited an answer since a member that had it has closed and gone.
    owed_for: Duration,
    found_for: Duration,
}

impl Vigil {
    pub fn new(me: usize, members: usize, limits: Limits, now: Duration) -> Self {
        let (whole_for, owed_for, found_for) = Default::default();
        let troubled_for = vec![Duration::ZERO; members];
        Self { me, limits, looked: now, troubled_for, whole_for, owed_for, found_for }
    }

    /// Our own link shows that this member has been silent for so long, before the ring stopped too.
    pub fn note_silence(&mut self, rank: usize, time: Duration) {
        self.troubled_for[rank] = time.max(self.troubled_for[rank]);
    }

    /// The loss, once it is this member's turn to declare it.
    pub fn look(&mut self, reports: &Reports, awaited: Awaited, now: Duration) -> Option<Finding> {
        if now < self.looked + LOOK_EVERY {
            return None;
        }
        let ran_for = (now - std::mem::replace(&mut self.looked, now)).min(LONGEST_LOOK);
        self.count(reports, ran_for);
        if awaited.collective.is_some() && reports.gone.iter().any(|it| reports.has_closed(it)) {
            self.owed_for += ran_for;
        }
        let finding = self.find(reports, awaited);
        self.found_for = finding.as_ref().map_or(Duration::ZERO, |_| self.found_for + ran_for);
        finding.filter(|finding| self.found_for >= SETTLE + self.turn(reports, finding))
    }

    fn count(&mut self, reports: &Reports, ran_for: Duration) {
        let reporters = reports.reporters();
        let ends = MemberSet::from_iter(reports.partitions(|it| reporters.contains(it)).flatten());
        self.whole_for += ran_for;
        for (rank, time) in self.troubled_for.iter_mut().enumerate() {
            if reporters.contains(rank) && !ends.contains(rank) {
                *time = Duration::ZERO;
                continue;
            }
            (*time, self.whole_for) = (*time + ran_for, Duration::ZERO);
        }
    }

    fn find(&self, reports: &Reports, awaited: Awaited) -> Option<Finding> {
        let ranks = || 0..self.troubled_for.len();
        let found = |cause, culprits: MemberSet| {
            (culprits.len() > 0).then_some(Finding { cause, culprits })
        };
        let excused = |reason: Reason| {
            let culprits = ranks().filter(|rank| reports.excused.get(rank) == Some(&reason));
            found(reason.into(), culprits.collect())
        };
        // At a job's end, a member that needs nothing more of the others outlives them all.
        let closed = excused(Reason::Closed);
        if closed.is_some() && !awaited.step && awaited.collective.is_none() {
            return None;
        }
        // An answer that they were given before they closed is on its way to us, unless it has died
        // with one of them.
        let is_lost = self.owed_for >= self.limits.patience;
        let needs_closed = awaited.step || awaited.collective >= reports.answered || is_lost;
        let plea = reports.excused.values().copied().filter(|&it| it != Reason::Closed).min();
        let reporters = reports.reporters();
        let unheard = MemberSet::from_iter(ranks().filter(|&rank| !reporters.contains(rank)));
        let is_silent = unheard.iter().any(|rank| self.is_overdue(rank));
        let lacks_store = awaited.step && self.whole_for >= self.limits.store;

        found(Cause::Died, reports.gone.iter().filter(|&it| !reports.has_closed(it)).collect())
            .or(closed.filter(|_| needs_closed))
            .or_else(|| excused(plea?))
            .or_else(|| found(Cause::Silent, unheard).filter(|_| is_silent))
            .or_else(|| found(Cause::Partitioned, self.one_end_of_each(reports)))
            .or_else(|| {
                lacks_store.then(|| Finding { cause: Cause::NoStore, culprits: Default::default() })
            })
    }

    fn is_overdue(&self, rank: usize) -> bool {
        self.troubled_for[rank] >= self.limits.patience
    }

    /// Of the partitions that have lasted: whoever is at the end of most, or may be deaf.
    fn one_end_of_each(&self, reports: &Reports) -> MemberSet {
        let has_left = |rank| reports.has_closed(rank) && reports.gone.contains(rank);
        let mut open =
            Vec::from_iter(reports.partitions(|it| self.is_overdue(it) && !has_left(it)));
        let mut chosen = MemberSet::default();
        while !open.is_empty() {
            let mut counts = vec![0; self.troubled_for.len()];
            open.iter().flatten().for_each(|&rank| counts[rank] += 1);
            let blame = |&rank: &usize| (counts[rank], !reports.hearing.contains(rank), rank);
            let worst = open.iter().flatten().copied().max_by_key(blame).expect("one is open");
            chosen.insert(worst);
            open.retain(|ends| !ends.contains(&worst));
        }
        chosen
    }

    /// Usually one member declares the loss, and the rest hear of it before their time comes.
    fn turn(&self, reports: &Reports, finding: &Finding) -> Duration {
        let (dead, reporters) = (reports.dead(), reports.reporters());
        let judges = reporters.iter().filter(|&it| !dead.contains(it));
        let mut judges = Vec::from_iter(judges.filter(|&it| !finding.culprits.contains(it)));
        // Only those that found a silence know when it began.
        let witnesses = MemberSet::from_iter(reports.suspicions.standing().map(|it| it.observer));
        judges.sort_by_key(|&it| !witnesses.contains(it));
        let ahead = judges.iter().position(|&it| it == self.me).unwrap_or(judges.len());
        let is_outnumbered = 2 * judges.len() < self.troubled_for.len()
            && matches!(finding.cause, Cause::Died | Cause::Silent);
        HEAD_START * (usize::BITS - ahead.leading_zeros())
            + OUTNUMBERED_WAIT * u32::from(is_outnumbered)
    }
}
