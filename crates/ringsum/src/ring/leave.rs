//! Going while the job goes on.
//!
//! The residual is copied to a member, which then asks for a view that says so. Until that view
//! exists the copy is nothing, and once it does our own is, so it can never count twice.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ringsum_protocol::{Peer, ResidualVersion};
use serde_bytes::ByteBuf;

use super::wait_limit::WaitLimit;
use super::{Caller, Model, POLL_EVERY, Ring};
use crate::error::Error;
use crate::net::BULK_BYTES;
use crate::node::{Node, Settling};
use crate::rpc::{Request, Response, shuffled};

/// How long a recipient has to get its view written, before another is tried.
const RECIPIENT_TIMEOUT: Duration = Duration::from_secs(5);

impl Ring {
    /// Hands the residual to a member that stays, and ends this worker. After an error it has not
    /// left, and may go on.
    pub fn leave(&self, caller: &mut dyn Caller) -> Result<(), Error> {
        let node = &self.node;
        self.withdraw(&mut node.state.lock());
        // Abstaining would change the residual that is being handed over.
        node.update(|state, now| state.worker.forbid_skipping(now));
        let mut limit = WaitLimit::new(&self.node.config);
        self.wait(caller, Model::Unknown, |state| {
            // Once a view has passed our round, it names the residual that counts.
            let passed = state.worker.position().round < state.worker.view().start.round;
            match state.may_move_residual() && (passed || !state.worker.in_doubt()) {
                true => {
                    state.refuses_handoffs = true;
                    Some(Ok(()))
                }
                false => limit.reached(state).map(Err),
            }
        })?;

        let runtime = self.runtime.lock().as_ref().map(|runtime| runtime.handle().clone());
        let offering = runtime.ok_or(Error::Closed)?.spawn(offer_residual(node.clone()));
        let left = self.wait(caller, Model::Unknown, |state| {
            let view = state.worker.view();
            match view.find(&node.me().name) {
                None if state.settling == Settling::Done => Some(Ok(())),
                _ if offering.is_finished() => {
                    let why = "no member stays to take this worker's residual; if the job is \
                               over, call close()";
                    Some(Err(Error::StepAborted(why.to_owned())))
                }
                _ => limit.reached(state).map(Err),
            }
        });
        offering.abort();
        node.state.lock().refuses_handoffs = false;
        left.inspect(|()| self.close())
    }
}

/// Offers the residual to one member after another. Ends when none has taken it for a long time.
async fn offer_residual(node: Arc<Node>) {
    let mut taken = Instant::now();
    while taken.elapsed() < 2 * node.config.refuse_after() {
        let view = node.state.lock().worker.view().clone();
        let stamp = node.workspace.try_read().and_then(|workspace| workspace.residual.stamp());
        let recipients = shuffled(&view, node.me());
        match (recipients.first(), stamp) {
            (None, _) => return,
            (Some(recipient), Some(stamp))
                if send_residual(&node, recipient, stamp.version).await.is_some() =>
            {
                _ = tokio::time::timeout(RECIPIENT_TIMEOUT, evicted(&node, recipient)).await;
                taken = Instant::now();
            }
            _ => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}

/// The ring waits for a member that is leaving, so a dead recipient must not be waited for.
async fn evicted(node: &Node, recipient: &Peer) {
    while node.state.lock().worker.view().rank_of(recipient.incarnation).is_some() {
        tokio::time::sleep(POLL_EVERY).await;
    }
}

async fn send_residual(node: &Node, recipient: &Peer, version: ResidualVersion) -> Option<()> {
    let total = 4 * node.layout.buffer_len();
    for offset in (0..total.max(1)).step_by(BULK_BYTES) {
        let bytes = {
            let residual = &node.workspace.read().residual;
            let values = residual
                .values()
                .filter(|_| residual.stamp().is_some_and(|s| s.version == version))?;
            ByteBuf::from(&bytemuck::cast_slice(values)[offset..total.min(offset + BULK_BYTES)])
        };
        let Response::Done =
            node.rpc.call(recipient, &Request::Handoff { version, offset, bytes }).await.ok()?
        else {
            return None;
        };
    }
    Some(())
}
