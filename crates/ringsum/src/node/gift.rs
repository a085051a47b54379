//! Takes in the residual of a worker that is leaving. `ring/leave.rs` is the other end.

use ringsum_protocol::{Account, Incarnation, Request};

use super::{Node, Settling, State};
use crate::residual::{GIFT, Slot, Stamp};

/// A leaving worker's residual, while it arrives. We take no other until this is dropped.
pub struct Arriving<'a> {
    node: &'a Node,
    slot: Option<Slot>,
    received_bytes: usize,
}

impl Drop for Arriving<'_> {
    fn drop(&mut self) {
        self.slot.iter().for_each(Slot::remove);
        self.node.update(|state, _| state.refuses_gifts = false);
        self.node.news.notify_all();
    }
}

impl Node {
    /// Takes the next part of a gift. Once we hold it all, we ask for a record that says so.
    pub(super) fn take_gift<'a>(
        &'a self,
        gift: &mut Option<Arriving<'a>>,
        from: Incarnation,
        account: Account,
        offset: usize,
        bytes: &[u8],
    ) -> Option<()> {
        if offset == 0 {
            *gift = None;
            self.update(|state, _| state.may_move_residual().then(|| state.refuses_gifts = true))?;
            let arriving = gift.insert(Arriving { node: self, slot: None, received_bytes: 0 });
            let home = {
                let residual = &mut self.workspace.write().residual;
                residual.hold_gift(None);
                residual.home.clone()
            };
            arriving.slot = Slot::open(&home, GIFT, |_| 0).ok();
        }
        let arriving = gift.as_mut().filter(|arriving| arriving.received_bytes == offset)?;
        let values: &mut [u8] = bytemuck::cast_slice_mut(arriving.slot.as_mut()?.values_mut());
        values.get_mut(offset..offset + bytes.len())?.copy_from_slice(bytes);
        arriving.received_bytes += bytes.len();
        if arriving.received_bytes < values.len() {
            return Some(());
        }

        let mut arriving = gift.take()?;
        let mut slot = arriving.slot.take()?;
        let checksum = self.workspace.read().codec.checksum(slot.values_mut());
        self.update(|state, now| {
            let run = state.member.place().map(|_| state.member.record().run)?;
            let tagged = Account::default().with_gift(account.tag(from));
            slot.seal(Stamp { run, account: tagged }, checksum);
            self.workspace.write().residual.hold_gift(Some(slot));
            state.member.request(Request::HandOver { from, account }, now);
            // The leaver may have heard of a commit before we have. It must then ask again.
            state.member.awaits_hand_over().then_some(())
        })
    }
}

impl State {
    /// Whether no hand-over to us is underway, so that we may start one, or be given another.
    pub fn may_move_residual(&self) -> bool {
        !self.refuses_gifts && !self.member.awaits_hand_over() && self.settling == Settling::Done
    }
}
