//! Gives a snapshot, which is our model and codec between two rounds, to a worker that cannot
//! replay.
//!
//! Only the caller can save its model, so a snapshot with one waits for the caller's next call.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ringsum_protocol::{Position, RingId};

use super::{Node, Snapshot, State};
use crate::net::BULK_BYTES;
use crate::rpc::{SnapshotHeader, Supply};

/// A newcomer that has not called for this long has caught up, or has gone.
const WANTED_FOR: Duration = Duration::from_secs(30);
/// A snapshot that nobody has asked for, or fetched from, for this long is let go.
const OFFERED_FOR: Duration = Duration::from_secs(3);
/// A caller that waits in a call shows itself more often than this.
const CALLER_SEEN_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Donation {
    /// When a worker that will have to replay last called.
    wanted: Option<Instant>,
    model_asked_for: Option<Instant>,
    /// A newcomer waits for our caller to save its model.
    pub awaits_model: bool,
    pub is_saving: bool,
    offer: Option<Offer>,
    /// The state that we joined with, for the other first members, until the first round commits.
    /// Their scripts have yet to do what ours has done since, such as load a checkpoint.
    bootstrap: Option<Offer>,
    /// How many snapshots have been fetched to the end.
    pub given: usize,
    /// Another's snapshot, ready to be loaded.
    pub received: Option<Arc<Snapshot>>,
}

struct Offer {
    header: SnapshotHeader,
    bytes: Vec<u8>,
    fetched: Instant,
}

impl Donation {
    pub(super) fn note_replayer(&mut self) {
        self.wanted = Some(Instant::now());
    }

    /// Whether the ring should keep history for a worker that no view lists yet.
    pub fn is_wanted(&self) -> bool {
        self.wanted.is_some_and(|at| at.elapsed() < WANTED_FOR)
    }

    pub fn is_being_fetched(&self) -> bool {
        self.bootstrap.as_ref().is_some_and(|offer| offer.fetched.elapsed() < OFFERED_FOR)
    }

    pub fn offer(&mut self, ring: RingId, position: Position, codec: Vec<u8>, model: Vec<u8>) {
        let (id, codec_bytes) = (ringsum_secure::random(), codec.len());
        let mut bytes = model;
        bytes.extend(codec);
        let header = SnapshotHeader { id, ring, position, codec_bytes, bytes: bytes.len() };
        self.offer = Some(Offer { header, bytes, fetched: Instant::now() });
    }

    /// Returns whether there was an offer to keep.
    pub fn keep_for_first_members(&mut self) -> bool {
        self.bootstrap = self.offer.take();
        self.bootstrap.is_some()
    }

    pub(super) fn for_first_member(&self, ring: RingId, round: u64) -> Option<SnapshotHeader> {
        let header = self.bootstrap.as_ref()?.header;
        (header.position.round >= round).then_some(SnapshotHeader { ring, ..header })
    }

    pub(super) fn end_bootstrap(&mut self) {
        self.bootstrap = None;
    }

    pub(super) fn part(&mut self, id: u64, offset: usize) -> Option<Vec<u8>> {
        let mut offers = self.offer.iter_mut().chain(&mut self.bootstrap);
        let offer = offers.find(|offer| offer.header.id == id)?;
        let rest = offer.bytes.get(offset..).unwrap_or_default();
        offer.fetched = Instant::now();
        self.given += usize::from(rest.len() <= BULK_BYTES);
        Some(rest[..rest.len().min(BULK_BYTES)].to_vec())
    }

    pub(super) fn expire(&mut self) {
        self.offer.take_if(|offer| offer.fetched.elapsed() >= OFFERED_FOR);
        self.awaits_model &= self.model_asked_for.is_some_and(|at| at.elapsed() < OFFERED_FOR);
    }
}

impl State {
    pub(super) fn supply_of_model(&self, now: Duration) -> Supply {
        let Self { catch_up, donation, .. } = self;
        let is_recent = |at: Duration| now < at + CALLER_SEEN_EVERY;
        if catch_up.needs_snapshot() && donation.received.is_none() {
            Supply::Lacking
        } else if !self.is_caught_up() {
            Supply::Unready
        } else if donation.is_saving || catch_up.caller_seen().is_some_and(is_recent) {
            Supply::AtOnce
        } else {
            Supply::AtNextCall
        }
    }
}

impl Node {
    /// A snapshot as of `round` or later, if we have one yet. Without `model`, it is of this very
    /// round.
    pub(super) fn snapshot(
        &self,
        state: &mut State,
        model: bool,
        round: u64,
    ) -> Option<SnapshotHeader> {
        let (ring, position) = (state.worker.view().ring, state.worker.position());
        let donation = &mut state.donation;
        let is_stale = |at: Position| at.round < round || (!model && at != position);
        donation.offer.take_if(|offer| is_stale(offer.header.position));
        if model {
            donation.model_asked_for = Some(Instant::now());
            donation.awaits_model = donation.offer.is_none();
            self.news.notify_all();
        } else if donation.offer.is_none() {
            let codec = self.workspace.try_read()?.save_state(position.step);
            donation.offer(ring, position, codec, Vec::new());
        }
        let offer = donation.offer.as_mut()?;
        offer.fetched = Instant::now();
        Some(SnapshotHeader { ring, ..offer.header })
    }
}
