//! The flushes and owed rounds that callers have asked for.
//!
//! A wish waits until a round of its own kind has answered it. Until then it travels in every
//! [`Roll`](crate::Roll), and each member adopts it. So it outlives the worker that made it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::view::Position;

/// A roll has only the earliest wishes of each kind. The rest follow as those are answered.
const MOST_IN_A_ROLL: usize = 8;

/// What a caller can ask a step to be. Each travels as float32, and leaves the residuals zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// It delivers the residuals, and any owed sum.
    Flush,
    /// It delivers the residuals, and leaves the owed sum alone.
    Plain,
    /// It takes no gradient, and adds the residuals to the [owed](crate::Owed) sum.
    Owed,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Flush, Self::Plain, Self::Owed];
}

/// One value for each [`Kind`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ByKind<T>(pub(crate) [T; 3]);

impl<T> std::ops::Index<Kind> for ByKind<T> {
    type Output = T;

    fn index(&self, kind: Kind) -> &T {
        &self.0[kind as usize]
    }
}

impl<T> std::ops::IndexMut<Kind> for ByKind<T> {
    fn index_mut(&mut self, kind: Kind) -> &mut T {
        &mut self.0[kind as usize]
    }
}

/// Each is for a round of its kind, at its step or later.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Wishes(ByKind<BTreeSet<u64>>);

impl Wishes {
    pub fn add(&mut self, kind: Kind, step: u64) {
        self.0[kind].insert(step);
    }

    pub fn adopt(&mut self, other: &Self) {
        Kind::ALL.into_iter().for_each(|kind| self.0[kind].extend(&other.0[kind]));
    }

    pub fn forget_answered(&mut self, at: Position) {
        for kind in Kind::ALL {
            while self.0[kind].first().is_some_and(|&step| Some(step) <= at.latest[kind]) {
                self.0[kind].pop_first();
            }
        }
    }

    /// Those that the roll of the round `at` this position carries.
    pub fn for_roll(&self, at: Position) -> Self {
        Self(ByKind(Kind::ALL.map(|kind| {
            let open = self.0[kind].iter().filter(|&&step| Some(step) > at.latest[kind]);
            open.take(MOST_IN_A_ROLL).copied().collect()
        })))
    }

    /// Adds another member's entry to a roll's.
    pub fn merge(&mut self, other: &Self) {
        self.adopt(other);
        *self = self.for_roll(Position::default());
    }

    /// What a roll's wishes ask of the round after the one `at` this position. A flush is the step
    /// that was wished for, and an owed round follows that step.
    pub fn asks(&self, at: Position) -> ByKind<bool> {
        ByKind(Kind::ALL.map(|kind| {
            let last_due = at.step + u64::from(kind != Kind::Owed);
            self.0[kind].first().is_some_and(|&step| step <= last_due)
        }))
    }
}
