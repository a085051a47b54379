//! How far a worker that is new, or was left out, has come in catching up with the ring.
//!
//! The `chase` only fetches. What it fetches is applied on the caller's thread, one turn to a call,
//! since the caller must see every turn. So a worker gets its seat only once its caller is level too.

mod chase;
mod fetch;
mod founding;
mod gap;

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use ringsum_protocol::{Absentee, Fault, Incarnation, Position, Record, Worker};

pub use self::chase::{keep_up, seek};
pub use self::fetch::Snapshot;
use self::founding::Founding;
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
    /// The turns that follow our position, ready to be replayed.
    pub missed: VecDeque<Arc<Piece>>,
    pub needs_snapshot: bool,
    /// Ready to be loaded.
    pub snapshot: Option<Arc<Snapshot>>,
    /// Why we are getting no further.
    pub trouble: Option<String>,
    /// When the caller last showed that it wants to go on.
    pub caller_seen: Option<Instant>,

    /// For the chase to take.
    founding: Option<Founding>,
    /// A copy from before this turn would only lead us to a turn that we must not replay.
    useless_before: u64,
    listed: bool,
    ever_seated: bool,
    /// Those that we could not reach in our last ring.
    unreachable: HashSet<Incarnation>,
}

impl CatchUp {
    pub fn new(config: &Config, record: &Record, place: Option<usize>) -> Self {
        let founding =
            place.filter(|_| config.same_start).and_then(|place| Founding::new(record, place));
        Self { needs_snapshot: place.is_none() || founding.is_some(), founding, ..Self::default() }
    }

    /// Returns whether the last record listed us.
    pub fn enter_ring(&mut self, record: &Record, me: &Worker) -> bool {
        self.target = self.target.max(record.start);
        self.trouble = None;
        if record.place_of(me.incarnation).is_some() {
            self.ever_seated = true;
            self.unreachable.clear();
        }
        let listed = record.find(&me.name).is_some_and(|(worker, _)| worker == me);
        std::mem::replace(&mut self.listed, listed)
    }

    /// Gives up replaying, for a copy of a member's state as of `turn` or later.
    fn start_over(&mut self, turn: u64) {
        self.missed.clear();
        (self.needs_snapshot, self.useless_before) = (true, turn);
    }

    /// The caller has loaded a snapshot, which may have become too old since it was asked for.
    pub fn note_loaded(&mut self, position: Position) {
        (self.snapshot, self.needs_snapshot) = (None, position.turn < self.useless_before);
    }

    /// Whether to fetch more turns.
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
        self.member.place().is_some() || self.catch_up.trouble.is_some()
    }

    /// A restarted worker that replayed a step which had counted its earlier life would take the
    /// name in that step for its own. So its copy of the model must be from after that life.
    pub fn skip_earlier_life(&mut self, node: &Node, record: &Record) {
        let me = node.me();
        let earlier = record.absentee(&me.name).filter(|absentee| absentee.worker != *me);
        if let Some(Absentee { ended, .. }) = earlier
            && node.config.shares_model
            && self.member.position().turn < ended.turn
        {
            self.catch_up.start_over(ended.turn);
        }
    }

    /// The next step cannot be replayed. `why` completes "... step N".
    pub fn fall_back_on_snapshot(&mut self, node: &Node, why: &str) -> Result<(), Error> {
        let why = format!("{why} step {}", self.member.position().step);
        if !node.config.shares_model {
            return Err(Error::TooFarBehind(format!(
                "this worker cannot catch up, since {why}; restart it from a recent checkpoint, or \
                 give join() save_state and load_state, or a longer history"
            )));
        }
        node.say(Level::Warning, format!("fetching a copy of the model, since {why}"));
        self.catch_up.start_over(self.member.position().turn + 1);
        Ok(())
    }
}
