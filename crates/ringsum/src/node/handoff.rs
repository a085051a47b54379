//! Takes in the residual of a worker that is leaving. `ring/leave.rs` is the other end, and the
//! protocol's `worker/leaving.rs` says why it counts exactly once.
//!
//! It waits in the memory that is set aside for history, and needs no room in `state_dir`.

use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::{Incarnation, Merge, Peer, Proposal, Stamp};
use tokio::task::spawn_blocking;

use super::{Node, Settling, State};
use crate::engine::Workspace;
use crate::memory;
use crate::residual::Leaver;
use crate::rpc::Response;

/// As small as the frames of history, so that the allocator gives us the memory that they leave.
const PAGE_VALUES: usize = 1 << 13;
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// This worker's part in a handoff. It has at most one at a time.
#[derive(Clone, Copy, PartialEq)]
pub enum Handoff {
    None,
    Leaving,
    Receiving,
    /// We hold all of it, and start no attempt until it is merged.
    Merging,
}

/// A leaving worker's residual, while it arrives.
pub struct Arriving {
    node: Arc<Node>,
    /// The leaver, and those whose residuals it had taken over.
    leavers: Option<Vec<Leaver>>,
    /// The life under which the view lists it. That is an earlier one if the leaver has restarted.
    from: Incarnation,
    stamp: Stamp,
    /// Of `PAGE_VALUES` each, but for the last.
    pages: Vec<Vec<f32>>,
    received: usize,
}

impl Drop for Arriving {
    fn drop(&mut self) {
        let (node, pages) = (self.node.clone(), std::mem::take(&mut self.pages));
        // To free gigabytes, or to do what has waited for the merge, would hold up the network.
        self.node.runtime.spawn_blocking(move || {
            drop(pages);
            node.update(|state, _| {
                state.handoff = Handoff::None;
                state.lend_history(0);
            });
            node.news.notify_all();
        });
    }
}

impl Node {
    /// Takes the part of a residual that starts at value `offset`.
    pub(super) async fn take_handoff(
        &self,
        arriving: &mut Option<Arriving>,
        leaver: &Peer,
        (stamp, offset): (Stamp, usize),
        inherited: Option<Vec<Leaver>>,
        bytes: &[u8],
    ) -> Response {
        if offset == 0 {
            match self.begin_handoff(leaver, stamp, inherited) {
                Ok(begun) => *arriving = Some(begun),
                Err(refusal) => {
                    *arriving = None;
                    return *refusal;
                }
            }
        }
        let (total, (words, _)) = (self.layout.buffer_len(), bytes.as_chunks());
        let is_next =
            |a: &Arriving| (a.stamp, a.received) == (stamp, offset) && offset % PAGE_VALUES == 0;
        let Some(mut taken) =
            arriving.take().filter(|a| is_next(a) && words.len() <= total - offset)
        else {
            return Response::Later;
        };
        taken.received += words.len();
        self.state.lock().lend_history(taken.received * size_of::<f32>());
        let page = |words: &[[u8; 4]]| words.iter().map(|&word| f32::from_ne_bytes(word)).collect();
        taken.pages.extend(words.chunks(PAGE_VALUES).map(page));
        if taken.received < total {
            *arriving = Some(taken);
            return Response::Done;
        }
        match spawn_blocking(move || taken.node.merge(&taken)).await {
            Ok(true) => Response::Done,
            _ => Response::Later,
        }
    }

    fn begin_handoff(
        &self,
        leaver: &Peer,
        stamp: Stamp,
        inherited: Option<Vec<Leaver>>,
    ) -> Result<Arriving, Box<Response>> {
        let (free_bytes, state) = (memory::free_bytes(), &mut *self.state.lock());
        let bytes = size_of::<f32>() * self.layout.buffer_len();
        let more_bytes = bytes.saturating_sub(state.catch_up.history.bytes());
        let has_memory = free_bytes.is_none_or(|free| free >= more_bytes as u64);
        let from =
            state.worker.view().absentee(&leaver.name).map_or(leaver, |a| &a.worker).incarnation;
        let is_willing = has_memory && state.worker.accepts_handoff(from, stamp.version);
        match state.handoff {
            Handoff::None if is_willing && !state.worker.awaits_handoff() => {
                let node = self.this.upgrade().expect("we are being called through it");
                state.handoff = Handoff::Receiving;
                let own = (leaver.name.clone(), stamp.version.opened);
                Ok(Arriving {
                    node,
                    leavers: inherited.map(|earlier| [earlier, vec![own]].concat()),
                    from,
                    stamp,
                    pages: Vec::new(),
                    received: 0,
                })
            }
            Handoff::Receiving | Handoff::Merging if is_willing => Err(Response::Busy.into()),
            _ => Err(Response::Later.into()),
        }
    }

    /// Returns whether we have proposed the handoff.
    fn merge(&self, &Arriving { ref leavers, from, stamp, ref pages, .. }: &Arriving) -> bool {
        let (mut state, began) = (self.state.lock(), self.now());
        state.handoff = Handoff::Merging;
        loop {
            let (now, is_staging) = (self.now(), state.run.is_some());
            let is_free = state.settling == Settling::Done && !state.residual_is_busy;
            match state.worker.merge_handoff((from, stamp.version), is_staging, now - began, now) {
                _ if state.failure.is_some() => return false,
                Merge::Never => return false,
                Merge::Now if is_free => break,
                _ => self.follow_up(&mut state),
            }
            self.news.wait_for(&mut state, LOOK_EVERY);
        }
        let copy = |mut offset: usize, mut to: &mut [f32]| {
            while !to.is_empty() {
                let page = &pages[offset / PAGE_VALUES][offset % PAGE_VALUES..];
                let (now, later) = to.split_at_mut(page.len().min(to.len()));
                now.copy_from_slice(&page[..now.len()]);
                (offset, to) = (offset + now.len(), later);
            }
        };
        let is_merged =
            self.rewrite_residual(&mut state, |Workspace { residual, codec, .. }| {
                let ours = residual.stamp();
                let Some((ours, merged)) = ours.zip(residual.holdings().merged(ours, from, stamp))
                else {
                    return false;
                };
                residual.stage_sum(merged, copy, codec, self.threads());
                residual.inherited.note(ours, merged.version, leavers.as_deref());
                true
            });
        if is_merged {
            state.worker.propose(Proposal::Handoff { from, version: stamp.version }, self.now());
        }
        let is_proposed = state.worker.awaits_handoff();
        state.handoff = Handoff::Receiving;
        self.follow_up(&mut state);
        is_proposed
    }
}

impl State {
    fn lend_history(&mut self, bytes: usize) {
        self.catch_up.history.lend(bytes, self.worker.position().round);
    }
}
