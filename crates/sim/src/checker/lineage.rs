//! Which views the store has been given for each ring, and which it has brought back.

use std::collections::{BTreeMap, BTreeSet};

use ringsum_protocol::{RingId, View};

use super::promise;

#[derive(Default)]
pub struct Lineage {
    /// For each successor that has been written, its parent.
    parents: BTreeMap<RingId, RingId>,
    /// Successors that were written to a store that had lost their parent, or come back old.
    restored: BTreeSet<RingId>,
    /// Views that the store has held again, after it had held a later one.
    brought_back: BTreeSet<RingId>,
}

impl Lineage {
    /// A member of `parent` has written `view` over `replaced`. It may have been `delayed` since
    /// before the store's last restart.
    pub fn stored(&mut self, view: &View, parent: RingId, replaced: Option<RingId>, delayed: bool) {
        let is_earlier = replaced.is_none_or(|ring| ring.number <= parent.number);
        promise!("one side", is_earlier, "a member of {parent:?} wrote over {replaced:?}");
        if view.ring != parent {
            self.parents.insert(view.ring, parent);
            self.restored.extend((delayed || view.restored).then_some(view.ring));
        } else if self.parents.values().any(|&ended| ended == parent) {
            promise!("one side", delayed, "{parent:?} was put back over a successor");
            self.bring_back(parent);
        }
    }

    pub fn bring_back(&mut self, ring: RingId) {
        self.brought_back.insert(ring);
    }

    /// Whether two successors to `ring` have each been held by a store that could not vouch for it.
    pub fn was_distrusted_twice(&self, ring: RingId) -> bool {
        let doubted = self.restored.union(&self.brought_back);
        doubted.filter(|successor| self.parents.get(successor) == Some(&ring)).count() > 1
    }
}
