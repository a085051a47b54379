//! A healthy round's commit: votes are gathered up a tree, and the outcome is announced down it.

use std::array::from_fn;
use std::collections::BTreeMap;
use std::sync::Arc;

use ringsum_plan::hall_of;
use serde::{Deserialize, Serialize};

use crate::numbering::Mark;
use crate::outlier::Gradients;
use crate::set::MemberSet;
use crate::traffic::{Flow, Traffic};
use crate::transfer::Demand;
use crate::view::{ResultDigest, View};
use crate::work::Work;

/// A hop costs more than a message, so the tree is wide: two levels reach 273 members.
const FAN_OUT: usize = 16;

/// By rank. Each hall's members form a tree below its first, so one vote leaves a hall.
/// A parent always has a lower rank than its children, and the root has rank 0.
#[derive(Clone, Debug)]
pub struct CommitTree(Arc<[Node]>);

#[derive(Clone, Debug, Default)]
struct Node {
    parent: Option<usize>,
    children: Vec<usize>,
    descendants: usize,
}

impl CommitTree {
    pub fn of(view: &View) -> Self {
        Self::new(view.members.iter().map(|member| member.worker.rack.as_str()))
    }

    #[cfg(test)]
    pub fn without_halls(members: usize) -> Self {
        Self::new(std::iter::repeat_n("", members))
    }

    fn new<'a>(racks: impl ExactSizeIterator<Item = &'a str>) -> Self {
        let mut nodes = vec![Node::default(); racks.len()];
        // Who votes in each hall: the members of its own racks, and the first of each hall in it.
        let mut voters = BTreeMap::<_, Vec<usize>>::new();
        for (rank, rack) in racks.enumerate() {
            let mut halls = std::iter::successors(Some(hall_of(rack)), |hall| hall.map(hall_of));
            nodes[rank].parent = halls.find_map(|hall| {
                let voters = voters.entry(hall).or_default();
                voters.push(rank);
                Some(voters[voters.len().checked_sub(2)? / FAN_OUT])
            });
        }
        for rank in (0..nodes.len()).rev() {
            if let Some(parent) = nodes[rank].parent {
                nodes[parent].children.insert(0, rank);
                nodes[parent].descendants += 1 + nodes[rank].descendants;
            }
        }
        Self(nodes.into())
    }

    pub fn members(&self) -> usize {
        self.0.len()
    }

    pub fn parent(&self, member: usize) -> Option<usize> {
        self.0.get(member)?.parent
    }

    /// In the order of their ranks.
    pub fn children(&self, member: usize) -> &[usize] {
        self.0.get(member).map_or(&[], |node| &node.children)
    }

    /// The member's children, and then its parent.
    pub fn neighbours(&self, member: usize) -> Vec<usize> {
        self.children(member).iter().copied().chain(self.parent(member)).collect()
    }

    /// The member and all those below it.
    pub fn subtree(&self, member: usize) -> MemberSet {
        let (mut found, mut next) = (MemberSet::default(), vec![member]);
        while let Some(rank) = next.pop() {
            found.insert(rank);
            next.extend(self.children(rank));
        }
        found
    }

    pub fn subtree_size(&self, member: usize) -> usize {
        1 + self.0.get(member).map_or(0, |node| node.descendants)
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_halls_each_member_has_the_next_16_as_children_whatever_the_racks() {
        let racks = Vec::from_iter((0..1000).map(|rank| format!("r{:02}", rank / 16)));
        let tree = CommitTree::new(racks.iter().map(String::as_str));
        assert!((1..1000).all(|rank| tree.parent(rank) == Some((rank - 1) / 16)));
        assert_eq!([0, 1, 999].map(|rank| tree.subtree_size(rank)), [1000, 273, 1]);
    }

    #[test]
    fn one_vote_leaves_each_hall() {
        let racks = ["", "eu-2/r", "eu/a/r1", "eu/a/r2", "eu/b", "eu/b/r1", "eu/c", "us/a/r1"];
        let racks = Vec::from_iter(racks.iter().flat_map(|&rack| [rack; 40]));
        let tree = CommitTree::new(racks.iter().copied());
        assert_eq!(tree.subtree_size(0), racks.len());
        for hall in ["eu-2/", "eu/", "eu/a/", "eu/b/", "us/", "us/a/"] {
            let is_in = |rank: usize| racks[rank].starts_with(hall);
            let leaves = |&rank: &usize| is_in(rank) && !tree.parent(rank).is_some_and(is_in);
            assert_eq!((0..racks.len()).filter(leaves).count(), 1, "{hall}");
        }
        for rank in 1..racks.len() {
            let parent = tree.parent(rank).unwrap();
            assert!(parent < rank && tree.children(parent).contains(&rank));
        }
    }
}
