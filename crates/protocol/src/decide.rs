//! From the tally of a stopped ring to the record of the next. Pure functions.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::blocked::Blocked;
use crate::record::{
    Absentee, Account, Attempt, Incarnation, Position, Quorum, Reason, Record, RingId, Seat,
    Worker, WriteOff, fingerprint,
};
use crate::set::MemberSet;
use crate::succession::{Standing, check_backing};
use crate::tally::{Progress, Tally};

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

/// What the store has of the record of the ring that has stopped.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Memory {
    Sure,
    /// It holds the record, but may have lost a later one.
    Doubtful,
    Lost,
}

/// Everything that the next record is computed from.
pub struct Decision<'a> {
    pub record: &'a Record,
    pub tally: &'a Tally,
    pub requests: &'a [Request],
    /// The place of the member that will write it.
    pub writer: usize,
    /// Unlike that of any other record that may be written for this ring.
    pub nonce: u32,
    pub memory: Memory,
    /// Absent workers have had time to ask for a seat.
    pub absent_had_time: bool,
    /// Stands in for a residual norm that no survivor heard.
    pub typical_norm: f64,
}

impl Decision<'_> {
    pub fn next_record(&self) -> Result<Record, Blocked> {
        let (record, quorum) = (self.record, self.record.quorum);
        let (end, present) = (self.fate(), self.tally.reporters());
        let candidates = self.candidates(&present);
        let seats = |left_out: &BTreeMap<usize, Reason>| {
            record.members.len() - left_out.len() + candidates.len()
        };
        // A ring with a slow or doubtful member may yet commit, and no ring never does.
        let mut left_out = self.left_out(&present, end);
        for place in present.iter().filter(|&place| self.is_slow(place)) {
            left_out.entry(place).or_insert(Reason::Slow);
        }
        let level = self.tally.reporters_where(|r| r.position.turn >= record.start.turn);
        let keeps_level = |left_out: &BTreeMap<usize, Reason>| {
            level.iter().any(|place| !left_out.contains_key(&place))
        };
        // But one that keeps both ends of a cut may fail too soon for anyone to come to its aid.
        let awaits_aid =
            !self.absent_had_time && record.absent.iter().any(|a| a.reason.may_return());
        let doubts = [Reason::Slow, Reason::Cut, Reason::Idle, Reason::Diverged];
        for doubt in doubts.into_iter().filter(|&doubt| !(awaits_aid && doubt == Reason::Cut)) {
            if seats(&left_out) < quorum.min_workers || !keeps_level(&left_out) {
                left_out.retain(|_, reason| *reason != doubt);
            }
        }
        // A store that has forgotten is given even a short ring, so that absent workers find us.
        if seats(&left_out) < quorum.min_workers && self.memory != Memory::Lost {
            return Err(Blocked::too_few(record, seats(&left_out), left_out.into_keys()));
        }
        check_backing(record, &self.standing(), &self.likely_backers())?;
        let stays = |place: usize| !left_out.contains_key(&place);
        if !keeps_level(&left_out) {
            return Err(Blocked::NobodyLevel);
        }

        let mut next = self.successor(end, &left_out);
        if let Some((leaver, account)) = self.leaver(end)
            && stays(self.writer)
            && level.contains(self.writer)
        {
            next.hand_over(leaver, account, self.incarnation(self.writer));
        }
        next.restored = self.memory != Memory::Sure;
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

    fn standing(&self) -> Standing {
        match self.memory {
            Memory::Sure => Standing::First { buried: self.tally.dead() },
            Memory::Doubtful | Memory::Lost => Standing::Doubtful,
        }
    }

    /// A record is written only if it can take effect, since its backers can back no other.
    fn likely_backers(&self) -> MemberSet {
        let (reporters, dead) = (self.tally.reporters(), self.tally.dead());
        reporters
            .iter()
            .filter(|&m| !dead.contains(m) && !self.tally.backs_a_successor(m))
            .collect()
    }

    fn applicants(&self) -> impl Iterator<Item = &Candidate> {
        self.requests.iter().filter_map(|request| match request {
            Request::Admit { candidate, ring } if *ring == self.record.ring => Some(candidate),
            _ => None,
        })
    }

    /// Those that ask for a seat, less any whose name a present, living member still bears.
    fn candidates(&self, present: &MemberSet) -> Vec<&Candidate> {
        let mut by_name = BTreeMap::new();
        by_name.extend(self.applicants().map(|c| (c.worker.name.as_str(), c)));
        let dead = self.tally.dead();
        for place in present.iter().filter(|&place| !dead.contains(place)) {
            by_name.remove(self.record.name(place));
        }
        by_name.into_values().collect()
    }

    fn is_slow(&self, place: usize) -> bool {
        let recovered = self.requests.contains(&Request::Recovered { of: self.incarnation(place) });
        self.tally.excused.get(&place) == Some(&Reason::Slow)
            || (self.record.members[place].slow && !recovered)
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
        for place in (0..self.record.members.len()).filter(|&place| !self.tally.has_closed(place)) {
            if self.tally.gone.contains(place) {
                left_out.insert(place, Reason::Died);
            } else if !present.contains(place) {
                left_out.insert(place, Reason::Silent);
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
        let mut next = self.record.emptied(self.nonce, end);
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
/// sum that any of them committed. Otherwise, or if `previous` is in doubt, this is a new one,
/// called `run`, which must be drawn at random either way.
pub fn found(
    candidates: &[Candidate],
    previous: Option<&Record>,
    quorum: Quorum,
    run: u64,
) -> Record {
    let nonce = fingerprint([run]);
    let last_sum = candidates.iter().filter_map(|c| c.holds.first()?.counted).max();
    let mut next = match (previous, last_sum) {
        (Some(previous), Some(sum)) if previous.is_borne_out_by(sum) => {
            // An earlier restart, which its holder missed, may have undone a sum of an earlier ring.
            let (turn, step) = (sum.turn + 1, sum.step + 1);
            let after = Position { turn, step, digest: 0, last_sum: Some(sum) };
            let end =
                if sum.ring == previous.ring { after.max(previous.start) } else { previous.start };
            let mut next = Record { quorum, ..previous.emptied(nonce, end) };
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
            ring: RingId { number: 1, nonce },
            quorum,
            start: Position::default(),
            members: Vec::new(),
            absent: Vec::new(),
            write_offs: Vec::new(),
            restored: false,
        },
    };
    candidates.iter().for_each(|candidate| next.admit(candidate));
    next.write_off_where(|_| true);
    next.put_in_order()
}

/// The edits that build the next record.
impl Record {
    /// Whether the last sum that anyone committed leaves no room for a later record, or a rival.
    fn is_borne_out_by(&self, sum: Attempt) -> bool {
        sum.ring == self.ring || (sum.ring.number < self.ring.number && !self.restored)
    }

    fn emptied(&self, nonce: u32, start: Position) -> Self {
        let ring = RingId { number: self.ring.number + 1, nonce };
        Self { ring, start, members: Vec::new(), restored: false, ..self.clone() }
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
pub(crate) mod tests;
