//! From the tally of a stopped ring to the record of the next. Pure functions.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::predecessor::{Predecessor, witnesses_needed};
use crate::record::{
    Absentee, Account, Incarnation, Position, Quorum, Reason, Record, RingId, Seat, Worker,
    WriteOff,
};
use crate::set::MemberSet;
use crate::tally::{Accusation, Fault, Progress, Tally};

const WRITE_OFFS_KEPT: usize = 1024;

/// A worker that asks for a seat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    pub worker: Worker,
    /// The versions of its residual that it can produce, the one that it last knew to count first.
    pub holds: Vec<Account>,
}

/// Something that takes effect only through a record.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// Good only for the ring that the candidate saw, so that a delayed one changes nothing.
    Admit {
        candidate: Candidate,
        ring: RingId,
    },
    /// The member that holds this request has a copy of this residual, and will add it to its own.
    HandOver {
        from: Incarnation,
        account: Account,
    },
    WriteOff {
        of: Incarnation,
    },
    /// This member's link is no longer slow.
    Recovered {
        of: Incarnation,
    },
}

/// Why there is no next ring yet.
#[derive(Clone, Debug, PartialEq)]
pub enum Blocked {
    TooFew { present: usize, needed: usize, missing: Vec<String> },
    NobodyLevel,
    TooManySilent { silent: usize },
    StoreForgot { witnesses: usize, members: usize },
    StoreUnreachable(String),
}

impl Blocked {
    pub(crate) fn too_few(
        record: &Record,
        present: usize,
        missing: impl Iterator<Item = usize>,
    ) -> Self {
        let absent = record.absent.iter().map(|absentee| absentee.worker.name.as_str());
        let missing = missing.map(|place| record.name(place)).chain(absent).map(str::to_owned);
        let mut missing = Vec::from_iter(missing);
        missing.sort();
        Self::TooFew { present, needed: record.quorum.min_workers, missing }
    }
}

impl fmt::Display for Blocked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TooFew { present, needed, missing } => {
                let named = missing[..missing.len().min(8)].join(", ");
                let more = if missing.len() > 8 { ", ..." } else { "" };
                write!(
                    f,
                    "only {present} workers are within reach, and min_workers is {needed} \
                     (missing: {named}{more}); restart them or mend the network"
                )
            }
            Self::NobodyLevel => f.write_str(
                "every member that holds the latest step is out of reach; if they are gone for \
                 good, restart the job from a checkpoint",
            ),
            Self::TooManySilent { silent } => write!(
                f,
                "{silent} members have gone silent, which is enough to go on without us, so new \
                 workers cannot take their places; mend the network or, if they are gone for \
                 good, restart the job from a checkpoint"
            ),
            Self::StoreForgot { witnesses, members } => write!(
                f,
                "the coordinator has lost the ring's record, and the {witnesses} of {members} \
                 members within reach cannot rule out a later one; if the others are gone for \
                 good, restart the job from a checkpoint"
            ),
            Self::StoreUnreachable(error) => write!(f, "a new ring needs the store: {error}"),
        }
    }
}

/// Everything that the next record is computed from.
pub struct Decision<'a> {
    pub record: &'a Record,
    pub tally: &'a Tally,
    pub requests: &'a [Request],
    /// The place of the member that will write it.
    pub writer: usize,
    /// The version of the store that it will replace.
    pub version: u64,
    /// The store has lost `record`.
    pub restoring: bool,
    /// Stands in for a residual norm that no survivor heard.
    pub typical_norm: f64,
}

impl Decision<'_> {
    pub fn next_record(&self) -> Result<Record, Blocked> {
        let (record, quorum) = (self.record, self.record.quorum);
        let completion = self.completion();
        let end = completion.as_ref().map_or_else(|| self.fate(), |&(end, _)| end);
        let present = self.present(end)?;
        let candidates = self.candidates(&present);
        if end.turn == record.start.turn {
            self.check_predecessor()?;
        }

        let predecessor = Predecessor::new(record, |place| self.is_dead(place));
        let seats = |left_out: &BTreeMap<usize, Reason>| {
            record.members.len() - left_out.len() + candidates.len()
        };
        let supersedes = |left_out: &BTreeMap<usize, Reason>, leaver: Option<Incarnation>| {
            let stay = (0..record.members.len()).filter(|place| !left_out.contains_key(place));
            let stay = stay.map(|place| self.incarnation(place));
            predecessor.check_superseded(stay.filter(|&worker| Some(worker) != leaver))
        };
        // A ring with a slow or doubtful member may yet commit, and no ring never does.
        let mut left_out = self.left_out(&present, end);
        for place in present.iter().filter(|&place| self.is_slow(place)) {
            left_out.entry(place).or_insert(Reason::Slow);
        }
        let level = match completion {
            Some((_, holders)) => holders,
            None => self.tally.reporters_where(|r| r.position.turn >= record.start.turn),
        };
        let keeps_level = |left_out: &BTreeMap<usize, Reason>| {
            level.iter().any(|place| !left_out.contains_key(&place))
        };
        for doubt in [Reason::Slow, Reason::Cut, Reason::Idle, Reason::Diverged] {
            if seats(&left_out) < quorum.min_workers
                || supersedes(&left_out, None).is_err()
                || !keeps_level(&left_out)
            {
                left_out.retain(|_, reason| *reason != doubt);
            }
        }
        // An empty store is restored even with a short ring, since witnesses heed nothing else.
        if seats(&left_out) < quorum.min_workers && !self.restoring {
            return Err(Blocked::too_few(record, seats(&left_out), left_out.into_keys()));
        }
        supersedes(&left_out, None)?;
        let stays = |place: usize| !left_out.contains_key(&place);
        if !keeps_level(&left_out) {
            return Err(Blocked::NobodyLevel);
        }

        let mut next = self.successor(end, &left_out);
        if let Some((leaver, account)) = self.leaver(end)
            && stays(self.writer)
            && level.contains(self.writer)
            && supersedes(&left_out, Some(leaver)).is_ok()
        {
            next.hand_over(leaver, account, self.incarnation(self.writer));
        }
        next.predecessor = Some(predecessor);
        for candidate in candidates {
            next.admit(candidate);
        }
        next.write_off_where(|absentee| {
            let request = Request::WriteOff { of: absentee.worker.incarnation };
            absentee.reason == Reason::Closed || self.requests.contains(&request)
        });
        Ok(next.put_in_order())
    }

    /// Where the ring ends. A turn that any reporter committed stands. Otherwise the attempt in
    /// flight commits if every reporter is ready with one verdict, since a member that we cannot
    /// hear may have committed it. If one is not, it never voted, and nobody has committed.
    fn fate(&self) -> Position {
        let latest = self.tally.latest().unwrap_or_default().max(self.record.start);
        match Vec::from_iter(self.tally.reports.keys())[..] {
            [only] if only.position == latest => match only.progress {
                Progress::Ready(verdict) => latest.after(self.record.ring, verdict),
                _ => latest,
            },
            _ => latest,
        }
    }

    /// Commits an attempt that only some witnesses are ready with, and returns those too.
    ///
    /// A lost record may have committed it, so it must not abort. It can commit, since a member is
    /// ready only once all have staged and sent everything; the rest replay it. So many must be
    /// ready that, should this record be lost as well, the next witnesses include one of them.
    fn completion(&self) -> Option<(Position, MemberSet)> {
        let witnesses = self.tally.witnesses.get(&self.version).filter(|_| self.restoring)?;
        let [(sent, _), (ready, holders)] = Vec::from_iter(&self.tally.reports)[..] else {
            return None;
        };
        let Progress::Ready(verdict) = ready.progress else { return None };
        let holders =
            MemberSet::from_iter(holders.iter().filter(|&place| witnesses.contains(place)));
        let enough = holders.len() + witnesses_needed(self.record) > self.record.members.len();
        (enough && (sent.position, sent.progress) == (ready.position, Progress::Sent))
            .then(|| (ready.position.after(self.record.ring, verdict), holders))
    }

    /// The members that may have a seat in the next ring.
    ///
    /// A store that has lost our record may have lost a later one too. Given enough witnesses, that
    /// ring includes one, so it never committed anything and never will. What remains to be ruled
    /// out is that its record committed an attempt that we abort.
    fn present(&self, end: Position) -> Result<MemberSet, Blocked> {
        if !self.restoring {
            return Ok(self.tally.reporters());
        }
        let witnesses = self.tally.witnesses.get(&self.version).cloned().unwrap_or_default();
        let needed = witnesses_needed(self.record);
        let sent = self.tally.reporters_where(|r| r.progress == Progress::Sent);
        let unready = witnesses.iter().filter(|&place| sent.contains(place)).count();
        let may_have_committed = !self.tally.dooms(end.turn) && unready < needed;

        let (count, members) = (witnesses.len(), self.record.members.len());
        if count < needed || (may_have_committed && count < members) {
            return Err(Blocked::StoreForgot { witnesses: count, members });
        }
        Ok(witnesses)
    }

    /// A ring that has committed nothing must show that enough of the last ring ever heard of it.
    fn check_predecessor(&self) -> Result<(), Blocked> {
        let Some(predecessor) = &self.record.predecessor else { return Ok(()) };
        let mut members = self.tally.reporters();
        // Once the store has forgotten, the dead may have restored the last ring before they died.
        if !self.restoring {
            members.merge(&self.tally.accused_of(Fault::Gone));
        }
        let members = members.iter().map(|place| self.incarnation(place));
        predecessor.check_superseded(members.chain(self.applicants().map(|c| c.worker.incarnation)))
    }

    fn applicants(&self) -> impl Iterator<Item = &Candidate> {
        self.requests.iter().filter_map(|request| match request {
            Request::Admit { candidate, ring } if *ring == self.record.ring => Some(candidate),
            _ => None,
        })
    }

    /// Those that ask for a seat, less any whose name a present member still bears.
    fn candidates(&self, present: &MemberSet) -> Vec<&Candidate> {
        let mut by_name = BTreeMap::new();
        by_name.extend(self.applicants().map(|c| (c.worker.name.as_str(), c)));
        for place in present.iter().filter(|&place| !self.has_closed(place)) {
            by_name.remove(self.record.name(place));
        }
        by_name.into_values().collect()
    }

    fn has_closed(&self, place: usize) -> bool {
        self.tally.excused.get(&place) == Some(&Reason::Closed)
    }

    fn is_slow(&self, place: usize) -> bool {
        let recovered = self.requests.contains(&Request::Recovered { of: self.incarnation(place) });
        self.tally.excused.get(&place) == Some(&Reason::Slow)
            || (self.record.members[place].slow && !recovered)
    }

    fn is_dead(&self, place: usize) -> bool {
        let gone = |a: &Accusation| a.accused == place && a.fault == Fault::Gone;
        self.has_closed(place) || self.tally.accusations.iter().any(gone)
    }

    fn incarnation(&self, place: usize) -> Incarnation {
        self.record.members[place].worker.incarnation
    }

    /// The worker whose residual the writer holds, if that copy is the one that counts.
    fn leaver(&self, end: Position) -> Option<(Incarnation, Account)> {
        self.requests.iter().find_map(|request| match *request {
            Request::HandOver { from, account } => {
                (account_of(self.record, from, end) == Some(account)).then_some((from, account))
            }
            _ => None,
        })
    }

    fn left_out(&self, present: &MemberSet, end: Position) -> BTreeMap<usize, Reason> {
        let mut left_out = self.tally.excused.clone();
        for place in (0..self.record.members.len()).filter(|&place| !present.contains(place)) {
            if !self.has_closed(place) {
                let reason = if self.is_dead(place) { Reason::Died } else { Reason::Silent };
                left_out.insert(place, reason);
            }
        }

        let ready = self.tally.reports.iter().filter(|(report, _)| {
            report.position.turn == end.turn && matches!(report.progress, Progress::Ready(_))
        });
        let mut camps: Vec<&MemberSet> = ready.map(|(_, members)| members).collect();
        camps.sort_by_key(|camp| camp.len());
        for place in camps.iter().rev().skip(1).flat_map(|camp| camp.iter()) {
            left_out.entry(place).or_insert(Reason::Diverged);
        }

        // Of two live members that cannot reach each other, one must go: first, whoever is at the
        // end of most cuts. Ties all break the same way, so that one side of a cut stays whole.
        // The writer stays, or the new ring might have no member that can ever hear of it.
        let mut cuts = Vec::from_iter(self.tally.cuts(|place| !left_out.contains_key(&place)));
        loop {
            let mut counts = vec![0; self.record.members.len()];
            cuts.iter().flatten().for_each(|&end| counts[end] += 1);
            let ends = cuts.iter().flatten().copied().filter(|&end| end != self.writer);
            let Some(worst) = ends.max_by_key(|&end| (counts[end], end)) else { return left_out };
            left_out.insert(worst, Reason::Cut);
            cuts.retain(|ends| !ends.contains(&worst));
        }
    }

    /// The same workers and accounts as of `end`, with those left out among the absent.
    fn successor(&self, end: Position, left_out: &BTreeMap<usize, Reason>) -> Record {
        let mut next = self.record.emptied(self.version, end);
        for (place, seat) in self.record.members.iter().enumerate() {
            let (worker, account) = (seat.worker.clone(), self.record.account_at(place, end));
            match left_out.get(&place) {
                None => next.members.push(Seat { worker, account, slow: self.is_slow(place) }),
                Some(&reason) => {
                    let norm = self.tally.norms.get(&place).copied().unwrap_or(self.typical_norm);
                    next.absent.push(Absentee { worker, account, ended: end, reason, norm });
                }
            }
        }
        next
    }
}

/// The account of a member or an absentee, once the ring has reached `position`.
pub fn account_of(record: &Record, worker: Incarnation, position: Position) -> Option<Account> {
    match record.place_of(worker) {
        Some(place) => Some(record.account_at(place, position)),
        None => record.absent.iter().find(|a| a.worker.incarnation == worker).map(|a| a.account),
    }
}

/// The first ring of a job, or of a job all of whose workers have restarted.
///
/// If any candidate holds a residual of the `previous` record's run, that run goes on from the last
/// sum that any of them committed. Otherwise, or if `previous` is out of date, this is a new one,
/// called `run`.
pub fn found(
    candidates: &[Candidate],
    previous: Option<&Record>,
    quorum: Quorum,
    run: u64,
    version: u64,
) -> Record {
    let last_sum = candidates.iter().filter_map(|c| c.holds.first()?.counted).max();
    let mut next = match (previous, last_sum) {
        (Some(previous), Some(sum)) if sum.ring.number <= previous.ring.number => {
            // An earlier restart, which its holder missed, may have undone a sum of an earlier ring.
            let (turn, step) = (sum.turn + 1, sum.step + 1);
            let after = Position { turn, step, digest: 0, last_sum: Some(sum) };
            let end =
                if sum.ring == previous.ring { after.max(previous.start) } else { previous.start };
            let mut next = Record { quorum, ..previous.emptied(version, end) };
            next.absent.extend(previous.members.iter().enumerate().map(|(place, seat)| Absentee {
                worker: seat.worker.clone(),
                account: previous.account_at(place, end),
                ended: end,
                reason: Reason::Died,
                // Nobody is left who heard it.
                norm: f64::NAN,
            }));
            next
        }
        _ => Record {
            run,
            ring: RingId { number: 1, nonce: nonce(version) },
            quorum,
            start: Position::default(),
            members: Vec::new(),
            absent: Vec::new(),
            write_offs: Vec::new(),
            predecessor: None,
        },
    };
    candidates.iter().for_each(|candidate| next.admit(candidate));
    next.write_off_where(|_| true);
    next.put_in_order()
}

fn nonce(version: u64) -> u32 {
    (version ^ version >> 32) as u32
}

/// The edits that build the next record.
impl Record {
    fn emptied(&self, version: u64, start: Position) -> Self {
        let ring = RingId { number: self.ring.number + 1, nonce: nonce(version) };
        Self { ring, start, members: Vec::new(), predecessor: None, ..self.clone() }
    }

    fn hand_over(&mut self, leaver: Incarnation, gift: Account, heir: Incarnation) {
        self.members.retain(|seat| seat.worker.incarnation != leaver);
        self.absent.retain(|absentee| absentee.worker.incarnation != leaver);
        let heir = self.place_of(heir).expect("the heir stays");
        self.members[heir].account = self.members[heir].account.with_gift(gift.tag(leaver));
    }

    fn admit(&mut self, candidate: &Candidate) {
        let name = &candidate.worker.name;
        self.write_off_where(|a| a.worker.name == *name && !candidate.holds.contains(&a.account));
        let account = self.absentee(name).map(|absentee| absentee.account).unwrap_or_default();
        self.absent.retain(|absentee| absentee.worker.name != *name);
        self.members.push(Seat { worker: candidate.worker.clone(), account, slow: false });
    }

    fn write_off_where(&mut self, lost: impl Fn(&Absentee) -> bool) {
        let (step, ring) = (self.start.step, self.ring.number);
        let owed =
            self.absent.extract_if(.., |a| lost(a)).filter(|a| a.account != Account::default());
        let write_offs = owed.map(|a| WriteOff { worker: a.worker.name, norm: a.norm, step, ring });
        self.write_offs.extend(write_offs);
    }

    fn put_in_order(mut self) -> Self {
        // A machine goes where its first member's name does, so the order owes nothing to addresses.
        self.members.sort_by(|a, b| a.worker.name.cmp(&b.worker.name));
        let mut machines = BTreeMap::new();
        for (index, seat) in self.members.iter().enumerate() {
            machines.entry(seat.worker.address.ip()).or_insert(index);
        }
        self.members.sort_by_cached_key(|Seat { worker, .. }| {
            (worker.rack.clone(), machines[&worker.address.ip()])
        });
        let surplus = self.write_offs.len().saturating_sub(WRITE_OFFS_KEPT);
        let old = self.write_offs.iter().take_while(|lost| lost.ring != self.ring.number).count();
        self.write_offs.drain(..surplus.min(old));
        self
    }
}

#[cfg(test)]
mod tests;
