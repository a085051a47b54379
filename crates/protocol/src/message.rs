//! What members say to one another, apart from the gradients themselves.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::commit_tree::Vote;
use crate::crawl::Symptom;
use crate::detector::Heartbeat;
use crate::lateness::Notice;
use crate::lockstep::Loss;
use crate::norms::Norm;
use crate::reports::Reports;
use crate::skipping::{Count, Cutoff, Generation};
use crate::succession::Standing;
use crate::view::{RingId, View};
use crate::view_delta::ViewDelta;

/// The connection that carries a message vouches for its job and its sender's incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) run: u64,
    /// The sender's ring.
    pub(crate) ring: RingId,
    pub(crate) body: Body,
}

impl Message {
    /// Whether it belongs to a step, and not to a remedy.
    pub fn is_routine(&self) -> bool {
        use Body::{Commit, Count, Cutoff, Vote};
        matches!(self.body, Count { .. } | Cutoff { .. } | Vote { .. } | Commit { .. })
    }

    /// Another follows it soon, so nothing waits for this one.
    pub fn is_heartbeat(&self) -> bool {
        matches!(self.body, Body::Heartbeat(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// Up the tree. `norm` is that of the sender's staged residual, in case the sender dies.
    Vote {
        round: u64,
        vote: Vote,
        norm: f64,
    },
    /// Down the tree: all members are ready with this vote's result digest.
    Commit {
        round: u64,
        vote: Vote,
        norm: f64,
    },
    /// Along the tree, either way, once a round is slow.
    Waiting(Notice),
    /// To the sender's watch group.
    Heartbeat(Heartbeat),
    /// The sender's residual has changed between two rounds, or it has new neighbours.
    Norm(Norm),
    Stopped(Arc<Reports>),
    /// Answers reports in which their sender suspects us, and so shows a path both ways.
    Refute,
    /// Only names the sender's ring. Views are large, so they are pulled and not flooded.
    Announce,
    /// Asks for a later view than the sender's.
    WantView,
    /// One that has taken effect.
    View(Arc<View>),
    /// The same, for one who has the view before it.
    NextView(Arc<ViewDelta>),
    /// One that the sender acknowledges, and that may never take effect.
    Successor(Arc<ViewDelta>, Standing),
    /// Up the tree: how far the gradients of the sender and those below it have come.
    Count {
        generation: Generation,
        count: Count,
    },
    /// Down the tree: who need not be waited for.
    Cutoff {
        generation: Generation,
        cutoff: Cutoff,
    },
    /// To every neighbour, in whichever ring: the run is over.
    Lost(Loss),
    /// What the sender sent us has held this round up, by so long.
    HeldUp {
        round: u64,
        delay: Duration,
    },
    /// What the sender sends us in this round crawls, though most of its other flows do not.
    Crawls {
        round: u64,
        symptom: Symptom,
    },
    /// From a member whose link may be too sick for it to see that in time.
    IsStoreUp,
    StoreIsUp,
    /// From a leaver that closes: what is left of its residual is lost.
    GivesUp,
}
