//! Who has heard nothing from whom in a stopped ring, and who has since.
//!
//! A suspicion between two living members costs one of them its place. So it is withdrawn once its
//! suspect has answered its observer, as after a pause, or a partition that has healed.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspicion {
    pub suspect: usize,
    pub observer: usize,
}

/// Counts how often each was raised or withdrawn, so an odd count means that it stands. Only its
/// observer raises the count, and so merging can keep the higher one, in any order. They are sorted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Suspicions(Vec<(Suspicion, u32)>);

impl Suspicions {
    /// Returns whether that is news.
    pub fn raise(&mut self, suspicion: Suspicion) -> bool {
        let at = self.find(suspicion).unwrap_or_else(|at| {
            self.0.insert(at, (suspicion, 0));
            at
        });
        let count = &mut self.0[at].1;
        std::mem::replace(count, *count | 1) != *count
    }

    /// Returns whether it stood.
    pub fn withdraw(&mut self, suspicion: Suspicion) -> bool {
        let count = self.find(suspicion).ok().map(|at| &mut self.0[at].1);
        let standing = count.filter(|count| **count % 2 == 1);
        standing.map(|count| *count = count.saturating_add(1)).is_some()
    }

    /// Returns whether we learnt anything.
    pub fn merge(&mut self, other: &Self) -> bool {
        let mut news = other.clone();
        news.remove_known(self);
        if news.0.is_empty() {
            return false;
        }
        self.0.extend(news.0);
        self.0.sort_by_key(|&(suspicion, count)| (suspicion, !count));
        self.0.dedup_by_key(|&mut (suspicion, _)| suspicion);
        true
    }

    pub fn remove_known(&mut self, known: &Self) {
        let mut known = known.0.iter().peekable();
        self.0.retain(|&(suspicion, count)| {
            while known.next_if(|(other, _)| *other < suspicion).is_some() {}
            known.peek().is_none_or(|&&(other, theirs)| other != suspicion || theirs < count)
        });
    }

    fn find(&self, suspicion: Suspicion) -> Result<usize, usize> {
        self.0.binary_search_by_key(&suspicion, |&(other, _)| other)
    }

    /// Those that were withdrawn too.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn stands(&self, suspicion: Suspicion) -> bool {
        self.find(suspicion).is_ok_and(|at| self.0[at].1 % 2 == 1)
    }

    pub fn standing(&self) -> impl Iterator<Item = Suspicion> {
        self.0.iter().filter(|&(_, count)| count % 2 == 1).map(|&(suspicion, _)| suspicion)
    }

    /// Whether it is sorted, and names only ranks in a ring of this size.
    pub fn fits(&self, members: usize) -> bool {
        self.0.is_sorted_by(|a, b| a.0 < b.0)
            && self.0.iter().all(|(s, _)| s.suspect < members && s.observer < members)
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
