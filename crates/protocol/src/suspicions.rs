//! Who has heard nothing from whom in a stopped ring, and who has since.
//!
//! A suspicion between two living members costs one of them its place. So it is withdrawn once its
//! suspect has answered its observer, as after a pause, or a partition that has healed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspicion {
    pub suspect: usize,
    pub observer: usize,
}

/// Counts how often each was raised or withdrawn, so an odd count means that it stands. Only its
/// observer raises the count, and so merging can keep the higher one, in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Suspicions(BTreeMap<Suspicion, u32>);

impl Suspicions {
    /// Returns whether that is news.
    pub fn raise(&mut self, suspicion: Suspicion) -> bool {
        let count = self.0.entry(suspicion).or_default();
        std::mem::replace(count, *count | 1) != *count
    }

    /// Returns whether it stood.
    pub fn withdraw(&mut self, suspicion: Suspicion) -> bool {
        let standing = self.0.get_mut(&suspicion).filter(|count| **count % 2 == 1);
        standing.map(|count| *count = count.saturating_add(1)).is_some()
    }

    /// Returns whether we learnt anything.
    pub fn merge(&mut self, other: &Self) -> bool {
        if self == other {
            return false;
        }
        let mut grew = false;
        for (&suspicion, &theirs) in &other.0 {
            let ours = self.0.entry(suspicion).or_default();
            grew |= theirs > *ours;
            *ours = theirs.max(*ours);
        }
        grew
    }

    pub fn remove_known(&mut self, known: &Self) {
        self.0.retain(|suspicion, count| known.0.get(suspicion) != Some(count));
    }

    /// Those that were withdrawn too.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn stands(&self, suspicion: Suspicion) -> bool {
        self.0.get(&suspicion).is_some_and(|count| count % 2 == 1)
    }

    pub fn standing(&self) -> impl Iterator<Item = Suspicion> {
        self.0.iter().filter(|&(_, count)| count % 2 == 1).map(|(&suspicion, _)| suspicion)
    }

    /// Whether it names only ranks in a ring of this size.
    pub fn fits(&self, members: usize) -> bool {
        self.0.keys().all(|s| s.suspect < members && s.observer < members)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_gossip_does_not_revive_a_withdrawn_suspicion_and_its_observer_can() {
        let (suspicion, mut ours) = (Suspicion { suspect: 1, observer: 0 }, Suspicions::default());
        assert!(ours.raise(suspicion) && !ours.raise(suspicion));
        let mut old = ours.clone();
        assert!(ours.withdraw(suspicion) && !ours.merge(&old) && old.merge(&ours));
        assert_eq!((ours.standing().count(), old.standing().count()), (0, 0));
        assert!(ours.raise(suspicion) && old.merge(&ours));
        assert_eq!(Vec::from_iter(old.standing()), [suspicion]);
    }
}
