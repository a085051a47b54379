//! When a record takes effect: only once so many of the last ring back it that no rival ever can.
//!
//! The store makes rivals rare, but one that forgets can be given two successors to one ring. So
//! nobody acts on a record merely because it was written. Each member of the stopped ring *backs*
//! the first successor that it sees, and no other, and says so in the tally.

use std::sync::Arc;

use crate::blocked::Blocked;
use crate::record::Record;
use crate::set::MemberSet;

/// The record that a member of a stopped ring backs.
#[derive(Clone, Debug)]
pub struct Successor {
    pub record: Arc<Record>,
    /// Members that were dead while the store still held this record, and so backed no rival.
    pub buried: MemberSet,
}

/// Succeeds if a successor to `ring` that has these `backers` is the only one that can take effect.
///
/// One that was `restored`, or written to a store that had lost `ring`, needs a quorum. One that
/// replaced `ring` in the store came before any rival, and need only leave no quorum for one.
pub fn check_backing(
    ring: &Record,
    restored: bool,
    backers: &MemberSet,
    buried: &MemberSet,
) -> Result<(), Blocked> {
    let members = ring.members.len();
    let others = (0..members).filter(|&place| !backers.contains(place) && !buried.contains(place));
    match (restored, backers.len(), others.count()) {
        (true, backers, _) if backers < quorum(ring) => {
            Err(Blocked::StoreForgot { backers, members })
        }
        (false, _, silent) if silent >= quorum(ring) => Err(Blocked::TooManySilent { silent }),
        _ => Ok(()),
    }
}

/// A majority, and so many that, as long as no new workers come, any `min_workers` leave no quorum.
fn quorum(ring: &Record) -> usize {
    let members = ring.members.len();
    let known = ring.quorum.workers.max(members + ring.absent.len());
    (known + 1).saturating_sub(ring.quorum.min_workers).max(members / 2 + 1).min(members)
}
