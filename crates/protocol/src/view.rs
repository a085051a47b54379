//! The view: the one value in the store that says who is in the ring and what has counted.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::handover::Parts;
use crate::quorum::Quorum;
use crate::wishes::{ByKind, Kind};

const EARLIER_RUNS_KEPT: usize = 64;

/// One life of a worker, from `join` to its end. A restarted worker draws a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub name: String,
    /// Its machine, as people name it. No decision depends on it.
    pub host: String,
    /// The same for workers that can prove one another's end. Zero if it is unknown.
    pub machine: u32,
    /// What its script or launcher calls its rank. Its place in a ring is another matter.
    pub number: Option<i64>,
    pub rack: String,
    pub address: SocketAddr,
    pub incarnation: Incarnation,
}

impl Peer {
    /// How many halls' walls lie between the two. It is zero within one hall, and without halls.
    pub(crate) fn halls_from(&self, other: &Self) -> usize {
        ringsum_plan::distance(&self.rack, &other.rack).saturating_sub(1)
    }

    /// Sorts workers as their script counts them, so that the least is its rank 0.
    pub fn seniority(&self) -> (i64, usize, &str) {
        (self.number.unwrap_or(i64::MAX), self.name.len(), &self.name)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RingId {
    pub number: u32,
    /// Tells apart rival views of one number. It owes nothing to the store, which is given rivals
    /// only when it has lost its memory, and may then use a version again.
    pub nonce: u32,
}

pub(crate) fn fingerprint<const N: usize>(words: [u64; N]) -> u32 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened()) as u32
}

/// One ring's one try at a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt {
    pub ring: RingId,
    pub round: u64,
    /// The step that this attempt becomes, if it commits and is not a refusal.
    pub step: u64,
    /// Grows each time that the ring starts this round over, without a gradient that stalled part
    /// way or was taken back.
    pub restarts: u16,
}

/// What an attempt came to, as computed from the result's bytes alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ResultDigest {
    pub digest: u64,
    pub refused: bool,
    /// Its members had different shared states. It must not commit, even if those that differed
    /// have died before they could vote against it.
    pub mixed: bool,
    /// What the next round is to be. After a refusal, only an owed round is granted.
    pub asks: ByKind<bool>,
    /// The sum leaves the residual of every member of the ring zero.
    pub flushed: bool,
    /// No worker has a residual, even an absent one: no gradient has come since such a flush.
    pub exact: bool,
    /// As in [`Position::epoch`], but counting a load just before this round.
    pub epoch: u64,
    /// Of the attempt. Each restart stages another residual, which must have a version of its own.
    pub restarts: u16,
}

/// How far a worker has come through the job's rounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The next round.
    pub round: u64,
    /// The next step: the rounds so far, less the refusals.
    pub step: u64,
    /// The digest of the round before.
    pub digest: u64,
    pub last_sum: Option<Attempt>,
    /// The latest step that was of each kind, or is to be.
    pub latest: ByKind<Option<u64>>,
    /// The last sum was a flush.
    pub flushed: bool,
    /// Some worker may hold a residual.
    pub has_residuals: bool,
    /// Zero until the job loads a checkpoint, and then one more than the round before which it last
    /// did. A residual from before that belongs to a model that the job has abandoned.
    pub epoch: u64,
}

impl Position {
    /// The position once `ring` has committed the next round.
    pub fn after(self, ring: RingId, result: ResultDigest) -> Self {
        let ResultDigest { digest, flushed, epoch, restarts, .. } = result;
        let has_residuals = !self.is_exact(epoch);
        let mut next = Self { round: self.round + 1, digest, has_residuals, epoch, ..self };
        if !result.refused {
            let last_sum = Some(Attempt { restarts, ..self.attempt(ring) });
            let (step, has_residuals) = (self.step + 1, !result.exact);
            next = Self { step, last_sum, flushed, has_residuals, ..next };
        }
        for kind in Kind::ALL {
            let is_granted = match kind {
                Kind::Owed => result.asks[kind],
                // An owed round that has taken its step has only put it off.
                _ => {
                    !result.refused
                        && (result.asks[kind] || (self.is_owed_round() && self.has(kind)))
                }
            };
            if is_granted {
                next.latest[kind] = Some(next.step);
            }
        }
        next
    }

    fn has(self, kind: Kind) -> bool {
        self.latest[kind] == Some(self.step)
    }

    /// Of the next step, unless that is an ordinary one.
    pub fn kind(self) -> Option<Kind> {
        [Kind::Owed, Kind::Flush, Kind::Plain].into_iter().find(|&kind| self.has(kind))
    }

    /// Whether the next step is of any [`Kind`], and so leaves the residuals of its ring exactly zero.
    pub fn is_flush(self) -> bool {
        self.kind().is_some()
    }

    pub fn is_owed_round(self) -> bool {
        self.has(Kind::Owed)
    }

    /// Whether the next step leaves the [owed](crate::Owed) sum owed. Any other shares it out.
    pub fn keeps_owed(self) -> bool {
        matches!(self.kind(), Some(Kind::Plain | Kind::Owed))
    }

    /// The epoch of a worker that loads a checkpoint here.
    pub fn next_epoch(self) -> u64 {
        self.round + 1
    }

    /// Whether every residual is zero here, for a worker of this `epoch`. A checkpoint, which holds
    /// only the owed sum, then loses nothing, and nor does loading one.
    pub fn is_exact(self, epoch: u64) -> bool {
        !self.has_residuals || epoch == self.next_epoch()
    }

    pub fn attempt(self, ring: RingId) -> Attempt {
        Attempt { ring, round: self.round, step: self.step, restarts: 0 }
    }
}

/// Names one version of a worker's residual. A residual counts only while the view gives its
/// version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResidualVersion {
    /// The number of the ring in which the worker started from zero. A residual that has been
    /// written off is of an earlier ring, and so can never count again.
    pub opened: u32,
    /// The last committed sum that the worker was part of.
    pub counted: Option<Attempt>,
    /// That sum was a flush.
    pub flushed: bool,
}

impl ResidualVersion {
    /// Whether the residual counts as zero in this [`epoch`](Position::epoch), whatever its files hold.
    pub fn is_zero(self, epoch: u64) -> bool {
        self.flushed || self.counted.is_none_or(|sum| sum.round + 1 < epoch)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub worker: Peer,
    /// As of the start of the ring.
    pub version: ResidualVersion,
    /// The parts of that version which an earlier life has handed over. They count as zero.
    pub gone: Parts,
    /// Its link is slow, but the ring cannot do without it.
    pub slow: bool,
}

/// Why a worker is not in the ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reason {
    Died,
    Silent,
    Partitioned,
    Idle,
    Slow,
    Diverged,
    NonFinite,
    Closed,
    /// It stays to acknowledge the next view, and to hand its residual over, if it has one.
    Left,
    /// It was leaving, when the others loaded a checkpoint.
    MissedRollback,
    /// In lockstep: its caller has not come to a collective in time, or has gone on to a step.
    Late,
    Passed,
    /// The operator has said that it is dead.
    Gone,
}

impl Reason {
    /// Whether the same incarnation may come back, and so need the steps that it missed.
    pub fn may_return(self) -> bool {
        !matches!(
            self,
            Self::Died
                | Self::Gone
                | Self::Diverged
                | Self::NonFinite
                | Self::Closed
                | Self::Left
                | Self::MissedRollback
        )
    }

    pub(crate) fn has_left(self) -> bool {
        matches!(self, Self::Left | Self::MissedRollback)
    }

    /// Whether the job's size still counts such a worker, since it or its restart is expected back.
    pub fn keeps_its_place(self) -> bool {
        !self.has_left() && self != Self::Gone
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Died => "its process is gone",
            Self::Gone => "the operator has said that it is gone",
            Self::Silent => "it went silent",
            Self::Partitioned => "some members cannot reach it",
            Self::Idle => {
                "it handed in no gradient within step_timeout, or for more steps than it could keep"
            }
            Self::Slow => "its link is slow",
            Self::Diverged => "it computed other bits than the rest",
            Self::NonFinite => "its gradients held a NaN or an infinity, step after step",
            Self::Closed => "it closed its ring",
            Self::Left => "it has left",
            Self::Late | Self::Passed => "it did not come to a collective",
            Self::MissedRollback => "it was leaving, and so missed a rollback",
        })
    }
}

/// A worker that was evicted, and whose residual may still be owed to the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Absentee {
    pub worker: Peer,
    pub version: ResidualVersion,
    /// The parts of that version which members had inherited when this ring began.
    pub gone: Parts,
    /// Where its last ring ended, and so the fate of the attempt that it was part of.
    pub ended: Position,
    pub reason: Reason,
    /// The Euclidean norm of its residual, as last heard. NaN if no survivor heard it.
    pub norm: f64,
}

impl Absentee {
    /// Whether it owes the job nothing in this epoch.
    pub fn is_clear(&self, epoch: u64) -> bool {
        self.version.is_zero(epoch) || self.gone == Parts::ALL
    }

    /// An estimate for the parts that are not gone. Each has a little of every tensor.
    pub fn norm_left(&self) -> f64 {
        self.norm * (1.0 - self.gone.count() as f64 / Parts::COUNT as f64).sqrt()
    }
}

/// A residual that is gone for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteOff {
    pub worker: String,
    pub norm: f64,
    /// The first step after the loss.
    pub step: u64,
    /// The number of the ring whose view announced it.
    pub ring: u32,
}

impl WriteOff {
    /// Stands for the worker, when all residuals are lost to a checkpoint.
    pub const EVERYONE: &str = "*";
}

/// Which start of which launch a worker belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launch {
    /// The counts of different launches are not compared.
    pub id: u64,
    /// Grows whenever the launcher starts the whole job again, alike for all its workers.
    pub generation: u64,
    /// The same, as counted by a launcher of only some of them, which may have missed a start.
    pub restarts: u64,
}

impl Launch {
    /// Whether the launcher gave up on the run of `earlier` before it made this start.
    pub fn follows(self, earlier: Self) -> bool {
        self.id == earlier.id
            && (self.generation, self.restarts) > (earlier.generation, earlier.restarts)
    }

    /// Whether a worker of `earlier` is a straggler, which must be in no run with one of this start.
    pub fn outdates(self, earlier: Self) -> bool {
        self.id == earlier.id && self.generation > earlier.generation
    }
}

/// Whether the last ring's members were ready with different results for the first round of this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Split {
    No,
    Yes,
    /// And no result prevailed, nor has one since.
    Tied,
    /// Again, or nobody is left to check a retry. The run ends here.
    Deadlocked,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// Drawn when the job is bootstrapped. Nothing carries over between runs that share only a
    /// name.
    pub run: u64,
    /// The runs whose place it has taken, one after another. The latest is the first.
    pub earlier_runs: Vec<u64>,
    /// Of the workers that bootstrapped it.
    pub launch: Launch,
    /// See [`lockstep`](crate::lockstep).
    pub is_lockstep: bool,
    pub ring: RingId,
    pub quorum: Quorum,
    /// Where this ring starts, and so the fate of the last ring's attempt in flight.
    pub start: Position,
    /// In ring order: by rack, then by machine, then by name.
    pub members: Vec<Member>,
    pub absent: Vec<Absentee>,
    /// The latest absentees that were written off though they may be alive, and have not come back.
    pub strays: Vec<String>,
    /// The most recent, oldest first.
    pub write_offs: Vec<WriteOff>,
    /// It was written to a store that had lost the view before it, or could not vouch for that.
    pub restored: bool,
    pub split: Split,
    /// One of its own members has put it back in the store, and so it has taken effect.
    pub is_put_back: bool,
    /// Only the store's copy has any: see [`say_gone`](crate::say_gone).
    pub said_gone: BTreeSet<Incarnation>,
}

impl View {
    pub fn rank_of(&self, incarnation: Incarnation) -> Option<usize> {
        self.members.iter().position(|member| member.worker.incarnation == incarnation)
    }

    /// Whether it has too few members to step. Its ring stops at once, and commits nothing.
    pub fn is_short(&self) -> bool {
        self.members.len() < self.quorum.min_workers
    }

    /// As the first view of a run that takes the place of the `last`.
    pub fn following(self, last: Option<&Self>) -> Self {
        let runs =
            last.into_iter().flat_map(|it| [it.run].into_iter().chain(it.earlier_runs.clone()));
        Self { earlier_runs: runs.take(EARLIER_RUNS_KEPT).collect(), ..self }
    }

    /// Whether our run is known to have begun after that of the `other`. Generations would not do,
    /// since each launch by hand counts its own from zero.
    pub fn succeeds(&self, other: &Self) -> bool {
        self.earlier_runs.contains(&other.run)
    }

    /// Without the marks that only the store's copy has.
    pub(crate) fn unmarked(&self) -> Self {
        Self { is_put_back: false, said_gone: BTreeSet::new(), ..self.clone() }
    }

    /// The members, and then the absent.
    pub fn workers(&self) -> impl Iterator<Item = &Peer> {
        let absent = self.absent.iter().map(|absentee| &absentee.worker);
        self.members.iter().map(|member| &member.worker).chain(absent)
    }

    pub fn absentee(&self, name: &str) -> Option<&Absentee> {
        self.absent.iter().find(|absentee| absentee.worker.name == name)
    }

    /// The member or absentee of this name, with its residual version as of the start of the ring.
    pub fn find(&self, name: &str) -> Option<(&Peer, ResidualVersion)> {
        match self.members.iter().find(|member| member.worker.name == name) {
            Some(member) => Some((&member.worker, member.version)),
            None => self.absentee(name).map(|absentee| (&absentee.worker, absentee.version)),
        }
    }

    /// Whether a flush by this ring, in this epoch, leaves no residual anywhere.
    pub fn holds_all_residuals(&self, epoch: u64) -> bool {
        self.absent.iter().all(|absentee| absentee.version.is_zero(epoch))
    }

    /// Whether a member has been admitted since the last sum before `position`.
    pub fn is_new(&self, rank: usize, position: Position) -> bool {
        self.version_at(rank, position).counted != position.last_sum
    }

    pub fn name(&self, rank: usize) -> &str {
        &self.members[rank].worker.name
    }

    /// A member, as a view that starts at `position` would list it.
    pub fn member_at(&self, rank: usize, position: Position) -> Member {
        let (version, gone) = (self.version_at(rank, position), self.gone_at(rank, position));
        Member { version, gone, ..self.members[rank].clone() }
    }

    /// As [`Member::gone`], once this ring has reached `position`.
    pub fn gone_at(&self, rank: usize, position: Position) -> Parts {
        let has_summed = position.last_sum.is_some_and(|sum| sum.ring == self.ring);
        if has_summed { Parts::NONE } else { self.members[rank].gone }
    }

    /// A member's version once this ring has reached `position`.
    pub fn version_at(&self, rank: usize, position: Position) -> ResidualVersion {
        let version = self.members[rank].version;
        match position.last_sum {
            Some(sum) if sum.ring == self.ring => {
                ResidualVersion { counted: Some(sum), flushed: position.flushed, ..version }
            }
            _ => version,
        }
    }
}
