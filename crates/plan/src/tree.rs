//! The tree of groups over the members. Each machine, rack and hall is a subtree, so that little
//! traffic leaves it.

use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;

use crate::site::{Site, hall_of};

/// Beside racks three times its size, a rack with fewer members than this joins a neighbour.
/// Alone, its members would each need a connection to many members of every other rack.
const SMALLEST_RACK: usize = 12;

/// Parts of one or two members form groups of about this many. Each level of the tree quantizes all
/// gradients once more, and bits are dear at the first, so it should leave little for the next.
const FIRST_ARITY: usize = 16;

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

    /// Groups of about `arity` parts: inside each machine, then each rack, and then each hall,
    /// from the innermost halls outwards.
    pub fn new(sites: &[Site], arity: usize) -> Self {
        let mut tree = Self::ungrouped(sites.len());
        let same_machine = |&a: &usize, &b: &usize| {
            sites[a].machine.is_some() && sites[a].machine == sites[b].machine
        };
        let racks = Vec::from_iter(merged_racks(sites).into_iter().map(|rack| {
            let (hall, members) = (hall_of(sites[rack.start].rack), Vec::from_iter(rack));
            let machines = members.chunk_by(same_machine);
            (hall, Vec::from_iter(machines.map(|machine| tree.join(machine.to_vec(), arity, 0))))
        }));
        let (level, mut halls) = (tree.level_count(), BTreeMap::<_, Vec<usize>>::new());
        let key = |hall| (depth(hall), hall);
        for (hall, machines) in racks {
            halls.entry(key(hall)).or_default().push(tree.join(machines, arity, level));
        }
        // Halls of one depth begin at one level, so that their groups pick alike.
        let mut start = (usize::MAX, 0);
        while let Some(((depth, hall), parts)) = halls.pop_last() {
            if depth < start.0 {
                start = (depth, tree.level_count());
            }
            let root = tree.join(parts, arity, start.1);
            if let Some(name) = hall {
                halls.entry(key(hall_of(name))).or_default().insert(0, root);
            }
        }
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

/// How many halls lie around a place in this one.
fn depth(hall: Option<&str>) -> usize {
    iter::successors(hall, |hall| hall_of(hall)).count()
}

/// The members of each rack, after those that are too small have joined a neighbour in their hall.
fn merged_racks(sites: &[Site]) -> Vec<Range<usize>> {
    let (mut merged, mut end) = (Vec::<Range<usize>>::new(), 0);
    for hall in sites.chunk_by(|a, b| hall_of(a.rack) == hall_of(b.rack)) {
        let sizes = || hall.chunk_by(|a, b| a.rack == b.rack).map(<[_]>::len);
        let (smallest, mut start) = ((sizes().max().unwrap_or(0) / 3).min(SMALLEST_RACK), end);
        for size in sizes() {
            end += size;
            if end - start >= smallest {
                merged.push(start..end);
                start = end;
            }
        }
        merged.last_mut().expect("the largest rack is large enough").end = end;
    }
    merged
}
