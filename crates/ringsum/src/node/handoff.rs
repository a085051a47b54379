//! Takes in the residual of a worker that is leaving. `ring/leave.rs` is the other end.

use ringsum_protocol::{Incarnation, Proposal, ResidualVersion, Stamp};

use super::{Node, Settling, State};
use crate::residual::{HANDOFF, Slot};

/// A leaving worker's residual, while it arrives. We take no other until this is dropped.
pub struct Arriving<'a> {
    node: &'a Node,
    slot: Option<Slot>,
    received_bytes: usize,
}

impl Drop for Arriving<'_> {
    fn drop(&mut self) {
        self.slot.iter().for_each(Slot::remove);
        self.node.update(|state, _| state.refuses_handoffs = false);
        self.node.news.notify_all();
    }
}

impl Node {
    /// Takes the next part of a handoff. Once we hold it all, we ask for a view that says so.
    pub(super) fn take_handoff<'a>(
        &'a self,
        handoff: &mut Option<Arriving<'a>>,
        from: Incarnation,
        version: ResidualVersion,
        offset: usize,
        bytes: &[u8],
    ) -> Option<()> {
        if offset == 0 {
            *handoff = None;
            self.update(|state, _| {
                state.may_move_residual().then(|| state.refuses_handoffs = true)
            })?;
            let arriving = handoff.insert(Arriving { node: self, slot: None, received_bytes: 0 });
            let home = {
                let residual = &mut self.workspace.write().residual;
                residual.hold_handoff(None);
                residual.home.clone()
            };
            arriving.slot = Slot::open(&home, HANDOFF, |_| 0).ok();
        }
        let arriving = handoff.as_mut().filter(|arriving| arriving.received_bytes == offset)?;
        let values: &mut [u8] = bytemuck::cast_slice_mut(arriving.slot.as_mut()?.values_mut());
        values.get_mut(offset..offset + bytes.len())?.copy_from_slice(bytes);
        arriving.received_bytes += bytes.len();
        if arriving.received_bytes < values.len() {
            return Some(());
        }

        let mut arriving = handoff.take()?;
        let mut slot = arriving.slot.take()?;
        let checksum = self.workspace.read().codec.checksum(slot.values_mut());
        self.update(|state, now| {
            let run = state.worker.rank().map(|_| state.worker.view().run)?;
            let tagged = ResidualVersion::default().with_handoff(version.tag(from));
            slot.seal(Stamp { run, checkpoint: 0, version: tagged }, checksum);
            self.workspace.write().residual.hold_handoff(Some(slot));
            state.worker.propose(Proposal::Handoff { from, version }, now);
            // The leaver may have heard of a commit before we have. It must then ask again.
            state.worker.awaits_handoff().then_some(())
        })
    }
}

impl State {
    /// Whether no handoff to us is underway, so that we may start one, or be given another.
    pub fn may_move_residual(&self) -> bool {
        !self.refuses_handoffs && !self.worker.awaits_handoff() && self.settling == Settling::Done
    }
}
