//! Gradients as indivisible tokens, so that conservation is checked exactly and not within a bound.

use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;

use ringsum_protocol::{Attempt, Kind, Owed, Position, ResultDigest};

use crate::rng::mix;
use crate::toy::Toy;

/// A worker's number, which outlives its processes and its hosts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(pub usize);

impl Name {
    pub fn parse(name: &str) -> Self {
        Self(name[1..].parse().expect("a name made by the simulator"))
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "w{}", self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Token {
    /// The part of a gradient that always gets through, and so shows who is in a sum.
    Bulk(u64),
    /// The part that any worker on its way may round off into its own residual.
    Crumb(u64),
}

impl Token {
    /// The owed sum of the checkpoint whose load begins this epoch. Every other one has none.
    pub fn loaded_in(epoch: u64) -> Vec<Self> {
        let count = if epoch.is_multiple_of(2) { 0 } else { 5 };
        Vec::from_iter((0..count).map(|at| Self::Crumb((1 << 62) + 8 * epoch + at)))
    }

    /// As an owed sum. It has only crumbs, since no bulk stays in a residual.
    pub fn owe(tokens: &[Self]) -> Owed {
        let values = tokens.iter().flat_map(|token| token.gradient().to_le_bytes()).collect();
        Owed { values, digest: tokens.iter().fold(1, |hash, token| mix(hash ^ token.gradient())) }
    }

    /// After a step with this `sum`. A plain step keeps what was owed `before`, an owed round adds
    /// to it, and any other step uses it up.
    pub fn still_owed(
        before: Option<Vec<Self>>,
        sum: &[Self],
        kind: Option<Kind>,
    ) -> Option<Vec<Self>> {
        let mut owed = before.filter(|_| matches!(kind, Some(Kind::Plain | Kind::Owed)));
        if kind == Some(Kind::Owed) {
            let tokens = owed.get_or_insert_default();
            tokens.extend(sum);
            tokens.sort_unstable();
        }
        owed
    }

    pub fn owed_in(values: &[u8]) -> Vec<Self> {
        values.as_chunks().0.iter().map(|&bytes| Self::Crumb(u64::from_le_bytes(bytes))).collect()
    }

    pub fn gradient(self) -> u64 {
        let (Self::Bulk(gradient) | Self::Crumb(gradient)) = self;
        gradient
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Gradient {
    pub id: u64,
    /// The round whose weights it was computed on.
    pub round: u64,
    pub bad: bool,
}

impl Gradient {
    pub fn tokens(self) -> [Token; 2] {
        [Token::Bulk(self.id), Token::Crumb(self.id)]
    }

    /// What its caller says with it: mostly something of its own, but at times nothing, or no bytes.
    pub fn note(self) -> Option<Vec<u8>> {
        let repeats = (mix(self.id) % 6).checked_sub(1)?;
        Some(self.id.to_le_bytes().repeat(repeats as usize))
    }
}

/// For a round of this kind, at `step` or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Request {
    pub kind: Kind,
    pub step: u64,
    /// The step of a committed round that has carried it.
    pub since: Option<u64>,
}

/// What one worker puts into one attempt.
#[derive(Clone, Debug, Default)]
pub struct Contribution {
    /// Its residual made the sum overflow.
    pub overflows: bool,
    /// It left its residual out, as damaged.
    pub drops_residual: bool,
    /// `None` if it abstains.
    pub gradient: Option<Gradient>,
    /// Of the model that it takes part with.
    pub epoch: u64,
    pub residual_before: Vec<Token>,
    /// What it has added to that from leavers' residuals.
    pub inherited: Vec<Token>,
    /// What it took of the owed sum.
    pub share: Vec<Token>,
    pub residual_after: Vec<Token>,
    /// Those that it knew of when it began.
    pub requests: Vec<Request>,
}

/// What a caller gets back from a round.
#[derive(Debug, PartialEq)]
pub struct Outcome {
    pub attempt: Attempt,
    /// Those that the caller is told have abstained.
    pub skipped: Vec<Name>,
    pub notes: BTreeMap<Name, Vec<u8>>,
    /// Sorted. `None` for a refusal.
    pub sum: Option<Rc<[Token]>>,
    /// The sum has gone to no caller.
    pub is_owed: bool,
    /// Unless it was an ordinary step.
    pub kind: Option<Kind>,
    pub result: ResultDigest,
    pub after: Position,
}

impl Outcome {
    pub fn of(
        ringsum_protocol::Outcome { at, round, notes, sums, .. }: &ringsum_protocol::Outcome<Toy>,
    ) -> Self {
        let notes = notes.by_name(round).into_iter();
        Self {
            attempt: Attempt { restarts: round.result.restarts, ..at.attempt(round.ring) },
            skipped: round.skipped.iter().map(|name| Name::parse(name)).collect(),
            notes: notes.map(|(name, note)| (Name::parse(name), note.to_vec())).collect(),
            sum: sums.as_ref().map(|sums| sums.0.clone()),
            is_owed: at.is_owed_round(),
            kind: at.kind(),
            result: round.result,
            after: at.after(round.ring, round.result),
        }
    }
}
