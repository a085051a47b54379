//! A healthy round's commit: votes are gathered up a tree, and the outcome is announced down it.

use std::array::from_fn;
use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::numbering::Mark;
use crate::outlier::Gradients;
use crate::traffic::{Flow, Traffic};
use crate::transfer::Demand;
use crate::view::ResultDigest;
use crate::work::Work;

/// A hop costs more than a message, so the tree is wide: two levels reach 273 members.
const FAN_OUT: usize = 16;

pub fn parent(member: usize) -> Option<usize> {
    member.checked_sub(1).map(|before| before / FAN_OUT)
}

pub fn children(member: usize, members: usize) -> Range<usize> {
    let first = member * FAN_OUT + 1;
    first.min(members)..(first + FAN_OUT).min(members)
}

/// The member and all those below it.
pub fn subtree_size(member: usize, members: usize) -> usize {
    1 + children(member, members).map(|child| subtree_size(child, members)).sum::<usize>()
}

/// What members add up about a round as they vote. The commit does not depend on any of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub error_energy: f64,
    pub residual_energy: f64,
    /// What compression has added to the energy of the true sums.
    pub added_energy: f64,
    /// The same three for a few tensors, which take turns so that a vote stays small.
    pub tensors: [[f32; 3]; 8],
    /// Linear sketches of the gradients and of the delivered sums, over the latter's norm. They
    /// take a kilobyte, so members give them only in a step whose report needs them.
    pub sketches: Option<[[[f32; 32]; 4]; 2]>,
    /// Someone is fetching a copy of the model, and will need the steps that follow it.
    pub keep_history: bool,
    pub snapshots: Demand,
    /// The member that waited least for the result, and so was the last to hand in its gradient.
    pub last_in: usize,
    pub shortest_wait_s: f32,
    pub longest_wait_s: f32,
    pub total_wait_s: f32,
    pub traffic: Traffic,
    /// How many members' own gradients held a NaN or an infinity.
    pub non_finite: usize,
    pub leavers: usize,
    pub gradients: Gradients,
    pub work: Work,
    pub mark: Option<Mark>,
}

impl Summary {
    pub fn bottleneck(&self) -> Option<Flow> {
        self.traffic.bottleneck(self.shortest_wait_s)
    }

    fn add(self, other: Self) -> Self {
        let last = if other.shortest_wait_s < self.shortest_wait_s { other } else { self };
        Self {
            error_energy: self.error_energy + other.error_energy,
            residual_energy: self.residual_energy + other.residual_energy,
            added_energy: self.added_energy + other.added_energy,
            tensors: from_fn(|slot| from_fn(|i| self.tensors[slot][i] + other.tensors[slot][i])),
            sketches: self
                .sketches
                .zip(other.sketches)
                .map(|(a, b)| from_fn(|i| from_fn(|j| from_fn(|k| a[i][j][k] + b[i][j][k])))),
            keep_history: self.keep_history || other.keep_history,
            snapshots: self.snapshots.merge(other.snapshots),
            longest_wait_s: self.longest_wait_s.max(other.longest_wait_s),
            total_wait_s: self.total_wait_s + other.total_wait_s,
            traffic: self.traffic.add(other.traffic),
            non_finite: self.non_finite.saturating_add(other.non_finite),
            leavers: self.leavers.saturating_add(other.leavers),
            gradients: self.gradients.add(other.gradients),
            work: self.work.add(other.work),
            mark: self.mark.max(other.mark),
            ..last
        }
    }
}

/// Says that a member, and all those below it in the tree, are ready with this result digest.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    pub result: ResultDigest,
    pub summary: Summary,
}

#[expect(clippy::large_enum_variant, reason = "it is returned, and never stored")]
pub enum Count {
    Waiting,
    Unanimous(Vote),
    Split,
}

/// The votes of one member and its children, for one round.
#[derive(Clone, Debug, Default)]
pub struct Votes {
    votes: BTreeMap<usize, Vote>,
}

impl Votes {
    /// Takes one of the `expected` votes. Only the last of them gives a count.
    pub fn cast(&mut self, voter: usize, vote: Vote, expected: usize) -> Count {
        if self.votes.insert(voter, vote).is_some() || self.votes.len() < expected {
            return Count::Waiting;
        }
        if self.votes.values().any(|other| other.result != vote.result) {
            return Count::Split;
        }
        let summary = self.votes.values().map(|vote| vote.summary).reduce(Summary::add);
        Count::Unanimous(Vote { summary: summary.unwrap_or_default(), ..vote })
    }
}
