//! The tree of groups over the members. Each machine and each rack is a subtree, so that little
//! traffic leaves it.

use std::iter;
use std::net::IpAddr;
use std::ops::Range;

/// Beside racks three times its size, a rack with fewer members than this joins a neighbour.
/// Alone, its members would each need a connection to many members of every other rack.
const SMALLEST_RACK: usize = 12;

/// Parts of one or two members form groups of about this many. Each level of the tree quantizes all
/// gradients once more, and bits are dear at the first, so it should leave little for the next.
const FIRST_ARITY: usize = 16;

/// Where a member is.
#[derive(Clone, Copy, Debug)]
pub struct Site<'a> {
    /// Empty if none is given.
    pub rack: &'a str,
    /// `None` for a member that has a machine to itself.
    pub machine: Option<IpAddr>,
}

impl<'a> From<&'a str> for Site<'a> {
    fn from(rack: &'a str) -> Self {
        Self { rack, machine: None }
    }
}

/// Two or more members, or groups, that sum among themselves.
#[derive(Debug)]
pub(crate) struct Group {
    /// Nodes of the tree, in ring order.
    pub parts: Vec<usize>,
    /// Higher than the level of any group inside this one.
    pub level: usize,
    members: usize,
}

impl Group {
    /// The number of hops round the ring from one place in `parts` to another.
    pub fn distance(&self, from: usize, to: usize) -> usize {
        (to + self.parts.len() - from) % self.parts.len()
    }
}

/// Nodes are numbered: first the members, then the groups.
#[derive(Debug)]
pub(crate) struct Tree {
    member_count: usize,
    groups: Vec<Group>,
    /// For each node but the root: its group's index, and its place among that group's parts.
    parents: Vec<Option<(usize, usize)>>,
}

impl Tree {
    /// One group of all members.
    pub fn flat(member_count: usize) -> Self {
        let mut tree = Self::ungrouped(member_count);
        tree.join((0..member_count).collect(), member_count, 0);
        tree
    }

    /// Groups of about `arity` parts: inside each machine, then inside each rack, then across racks.
    pub fn new(sites: &[Site], arity: usize) -> Self {
        let mut tree = Self::ungrouped(sites.len());
        let same_machine = |&a: &usize, &b: &usize| {
            sites[a].machine.is_some() && sites[a].machine == sites[b].machine
        };
        let racks = Vec::from_iter(merged_racks(sites).into_iter().map(|rack| {
            let members = Vec::from_iter(rack);
            Vec::from_iter(
                members.chunk_by(same_machine).map(|machine| tree.join(machine.to_vec(), arity, 0)),
            )
        }));
        let level = tree.level_count();
        let roots = racks.into_iter().map(|machines| tree.join(machines, arity, level));
        let roots = roots.collect();
        tree.join(roots, arity, tree.level_count());
        tree
    }

    pub fn member_count(&self) -> usize {
        self.member_count
    }

    pub fn node_count(&self) -> usize {
        self.parents.len()
    }

    pub fn level_count(&self) -> usize {
        self.groups.iter().map(|group| group.level + 1).max().unwrap_or(0)
    }

    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    /// The group that a node is, or `None` if it is a member.
    pub fn group(&self, node: usize) -> Option<&Group> {
        node.checked_sub(self.member_count).map(|index| &self.groups[index])
    }

    pub fn members_in(&self, node: usize) -> usize {
        self.group(node).map_or(1, |group| group.members)
    }

    /// The groups around a member, innermost first, each with the place of the part that holds it.
    pub fn groups_above(&self, member: usize) -> impl Iterator<Item = (&Group, usize)> {
        iter::successors(self.parents[member], |&(index, _)| {
            self.parents[self.member_count + index]
        })
        .map(|(index, place)| (&self.groups[index], place))
    }

    fn ungrouped(member_count: usize) -> Self {
        Self { member_count, groups: Vec::new(), parents: vec![None; member_count] }
    }

    /// Groups `nodes`, level upon level, until one is left, and returns it.
    fn join(&mut self, mut nodes: Vec<usize>, arity: usize, mut level: usize) -> usize {
        while nodes.len() > 1 {
            let members: usize = nodes.iter().map(|&node| self.members_in(node)).sum();
            let arity = if members < 3 * nodes.len() { arity.max(FIRST_ARITY) } else { arity };
            // The nearest count, and the lower of two: full groups keep shares small.
            let count = ((nodes.len() + (arity - 1) / 2) / arity).max(1);
            let bound = |index: usize| index * nodes.len() / count;
            nodes = (0..count).map(|i| self.add(&nodes[bound(i)..bound(i + 1)], level)).collect();
            level += 1;
        }
        nodes[0]
    }

    fn add(&mut self, parts: &[usize], level: usize) -> usize {
        for (place, &part) in parts.iter().enumerate() {
            self.parents[part] = Some((self.groups.len(), place));
        }
        let members = parts.iter().map(|&part| self.members_in(part)).sum();
        self.groups.push(Group { parts: parts.to_vec(), level, members });
        self.parents.push(None);
        self.parents.len() - 1
    }
}

/// The members of each rack, after those that are too small have joined a neighbour.
fn merged_racks(sites: &[Site]) -> Vec<Range<usize>> {
    let sizes = || sites.chunk_by(|a, b| a.rack == b.rack).map(<[_]>::len);
    let smallest = (sizes().max().unwrap_or(0) / 3).min(SMALLEST_RACK);
    let mut merged: Vec<Range<usize>> = Vec::new();
    let (mut start, mut end) = (0, 0);
    for size in sizes() {
        end += size;
        if end - start >= smallest {
            merged.push(start..end);
            start = end;
        }
    }
    merged.last_mut().expect("the largest rack is large enough").end = end;
    merged
}
