//! When a view takes effect: only once so many of the last ring acknowledge it that no rival ever
//! can.
//!
//! The store makes rivals rare, but one that comes back empty or old can be given two successors to
//! one ring. So nobody acts on a view merely because it was written. Each member of the stopped
//! ring *acknowledges* the first successor that it sees, and no other, and says so in the reports.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::blocked::Blocked;
use crate::set::MemberSet;
use crate::view::View;

/// The view that a member of a stopped ring acknowledges.
#[derive(Clone, Debug)]
pub struct Successor {
    pub view: Arc<View>,
    pub standing: Standing,
}

/// What the store has shown about the rivals of a successor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Standing {
    /// The store may have lost an earlier one.
    MaybeRolledBack,
    /// It came before any. The `buried` were dead before there could be one, and so acknowledged
    /// none. That needs a proof: a firewall refuses just as a dead worker's host does, and a
    /// launcher that cannot reach a worker starts its name again elsewhere.
    First { buried: MemberSet },
}

impl Standing {
    /// What has once been shown stays true, whatever becomes of the store.
    pub fn merge(&mut self, other: Self) {
        match (self, other) {
            (Self::First { buried }, Self::First { buried: more }) => _ = buried.merge(&more),
            (ours @ Self::MaybeRolledBack, other) => *ours = other,
            (Self::First { .. }, Self::MaybeRolledBack) => {}
        }
    }
}

/// Succeeds if a successor to `ring` that has these `acks` is the only one that can take effect.
///
/// One in doubt needs a quorum. The first need only leave no quorum for the others.
pub fn check_acks(ring: &View, standing: &Standing, acks: &MemberSet) -> Result<(), Blocked> {
    let members = ring.members.len();
    match standing {
        Standing::MaybeRolledBack if acks.len() < quorum(ring) => {
            Err(Blocked::StoreForgot { acks: acks.len(), members })
        }
        Standing::MaybeRolledBack => Ok(()),
        Standing::First { buried } => {
            let silent = (0..members).filter(|&m| !acks.contains(m) && !buried.contains(m)).count();
            if silent >= quorum(ring) { Err(Blocked::TooManySilent { silent }) } else { Ok(()) }
        }
    }
}

/// A majority, and so many that any `min_workers` of the job's size leave no quorum.
fn quorum(ring: &View) -> usize {
    let members = ring.members.len();
    (ring.quorum.workers + 1)
        .saturating_sub(ring.quorum.min_workers)
        .max(members / 2 + 1)
        .min(members)
}
