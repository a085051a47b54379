//! How far a worker that is new, or was evicted, has come in catching up with the ring.
//!
//! The task only fetches. What it fetches is applied on the caller's thread, one round to a call,
//! since the caller must see every round. So a worker is admitted only once its caller is caught up
//! too.

mod bootstrap;
mod fetch;
mod gap;
mod task;

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use ringsum_protocol::{Absentee, Fault, Incarnation, Peer, Position, View};

use self::bootstrap::Bootstrap;
pub use self::fetch::Snapshot;
pub use self::task::{keep_up, seek};
use super::{Node, State};
use crate::config::Config;
use crate::error::Error;
use crate::history::Piece;
use crate::log::Level;

const PREFETCH_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct CatchUp {
    /// The furthest that we know the ring to have come.
    pub target: Position,
    /// The rounds that follow our position, ready to be replayed.
    pub missed: VecDeque<Arc<Piece>>,
    pub needs_snapshot: bool,
    /// Ready to be loaded.
    pub snapshot: Option<Arc<Snapshot>>,
    /// Why we are getting no further.
    pub trouble: Option<String>,
    /// When the caller last showed that it wants to go on.
    pub caller_seen: Option<Instant>,

    /// For the chase to take.
    bootstrap: Option<Bootstrap>,
    /// A copy from before this round would only lead us to a round that we must not replay.
    useless_before: u64,
    listed: bool,
    ever_admitted: bool,
    /// Those that we could not reach in our last ring.
    unreachable: HashSet<Incarnation>,
}

impl CatchUp {
    pub fn new(config: &Config, view: &View, rank: Option<usize>) -> Self {
        let bootstrap =
            rank.filter(|_| config.same_start).and_then(|rank| Bootstrap::new(view, rank));
        Self { needs_snapshot: rank.is_none() || bootstrap.is_some(), bootstrap, ..Self::default() }
    }

    /// Returns whether the last view listed us.
    pub fn enter_ring(&mut self, view: &View, me: &Peer) -> bool {
        self.target = self.target.max(view.start);
        self.trouble = None;
        if view.rank_of(me.incarnation).is_some() {
            self.ever_admitted = true;
            self.unreachable.clear();
        }
        let listed = view.find(&me.name).is_some_and(|(worker, _)| worker == me);
        std::mem::replace(&mut self.listed, listed)
    }

    /// Gives up replaying, for a copy of a member's state as of `round` or later.
    fn start_over(&mut self, round: u64) {
        self.missed.clear();
        (self.needs_snapshot, self.useless_before) = (true, round);
    }

    /// The caller has loaded a snapshot, which may have become too old since it was asked for.
    pub fn note_loaded(&mut self, position: Position) {
        (self.snapshot, self.needs_snapshot) = (None, position.round < self.useless_before);
    }

    /// Whether to fetch more rounds.
    fn has_room(&self) -> bool {
        let queued_bytes: usize = self.missed.iter().map(|piece| piece.bytes.len()).sum();
        !self.needs_snapshot && (self.missed.len() < 2 || queued_bytes < PREFETCH_BYTES)
    }

    pub fn lost_touch(&mut self, peer: Incarnation, fault: Fault) {
        if fault != Fault::Broken {
            self.unreachable.insert(peer);
        }
    }
}

impl State {
    /// Whether the ring may be waiting for us to catch up.
    fn is_awaited(&self) -> bool {
        self.worker.rank().is_some() || self.catch_up.trouble.is_some()
    }

    /// A restarted worker that replayed a step which had counted its earlier life would take the
    /// name in that step for its own. So its copy of the model must be from after that life.
    pub fn skip_earlier_life(&mut self, node: &Node, view: &View) {
        let me = node.me();
        let earlier = view.absentee(&me.name).filter(|absentee| absentee.worker != *me);
        if let Some(Absentee { ended, .. }) = earlier
            && node.config.shares_model
            && self.worker.position().round < ended.round
        {
            self.catch_up.start_over(ended.round);
        }
    }

    /// The next step cannot be replayed. `why` completes "... step N".
    pub fn fall_back_on_snapshot(&mut self, node: &Node, why: &str) -> Result<(), Error> {
        let why = format!("{why} step {}", self.worker.position().step);
        if !node.config.shares_model {
            return Err(Error::TooFarBehind(format!(
                "this worker cannot catch up, since {why}; restart it from a recent checkpoint, or \
                 give join() save_state and load_state, or a longer history"
            )));
        }
        node.say(Level::Warning, format!("fetching a copy of the model, since {why}"));
        self.catch_up.start_over(self.worker.position().round + 1);
        Ok(())
    }
}
