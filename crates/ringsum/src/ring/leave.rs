//! Going while the job goes on.
//!
//! The residual is copied to a member, which then asks for a record that says so. Until that record
//! exists the copy is nothing, and once it does our own is, so it can never count twice.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ringsum_protocol::{Account, Worker};
use serde_bytes::ByteBuf;

use super::wait_limit::WaitLimit;
use super::{Caller, Model, POLL_EVERY, Ring};
use crate::call::{Answer, Ask, shuffled};
use crate::error::Error;
use crate::net::BULK_BYTES;
use crate::node::{Node, Settling};

/// How long an heir has to get its record written, before another is tried.
const HEIR_TIMEOUT: Duration = Duration::from_secs(5);

impl Ring {
    /// Hands the residual to a member that stays, and ends this worker. After an error it has not
    /// left, and may go on.
    pub fn leave(&self, caller: &mut dyn Caller) -> Result<(), Error> {
        let node = &self.node;
        self.withdraw(&mut node.state.lock());
        let mut limit = WaitLimit::new(&self.node.config);
        self.wait(caller, Model::Unknown, |state| {
            // Once a record has passed our turn, it names the residual that counts.
            let passed = state.member.position().turn < state.member.record().start.turn;
            match state.may_move_residual() && (passed || !state.member.in_doubt()) {
                true => {
                    state.refuses_gifts = true;
                    Some(Ok(()))
                }
                false => limit.reached(state).map(Err),
            }
        })?;

        let runtime = self.runtime.lock().as_ref().map(|runtime| runtime.handle().clone());
        let offering = runtime.ok_or(Error::Closed)?.spawn(offer_residual(node.clone()));
        let left = self.wait(caller, Model::Unknown, |state| {
            let record = state.member.record();
            match record.find(&node.me().name) {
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
        node.state.lock().refuses_gifts = false;
        left.inspect(|()| self.close())
    }
}

/// Offers the residual to one member after another. Ends when none has taken it for a long time.
async fn offer_residual(node: Arc<Node>) {
    let mut taken = Instant::now();
    while taken.elapsed() < 2 * node.config.refuse_after() {
        let record = node.state.lock().member.record().clone();
        let stamp = node.workspace.try_read().and_then(|workspace| workspace.residual.stamp());
        let heirs = shuffled(&record, node.me());
        match (heirs.first(), stamp) {
            (None, _) => return,
            (Some(heir), Some(stamp))
                if send_residual(&node, heir, stamp.account).await.is_some() =>
            {
                _ = tokio::time::timeout(HEIR_TIMEOUT, left_out(&node, heir)).await;
                taken = Instant::now();
            }
            _ => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}

/// The ring waits for a member that is leaving, so a dead heir must not be waited for.
async fn left_out(node: &Node, heir: &Worker) {
    while node.state.lock().member.record().place_of(heir.incarnation).is_some() {
        tokio::time::sleep(POLL_EVERY).await;
    }
}

async fn send_residual(node: &Node, heir: &Worker, account: Account) -> Option<()> {
    let total = 4 * node.layout.buffer_len();
    for offset in (0..total.max(1)).step_by(BULK_BYTES) {
        let bytes = {
            let residual = &node.workspace.read().residual;
            let values = residual
                .values()
                .filter(|_| residual.stamp().is_some_and(|s| s.account == account))?;
            ByteBuf::from(&bytemuck::cast_slice(values)[offset..total.min(offset + BULK_BYTES)])
        };
        let Answer::Done =
            node.phone.ask(heir, &Ask::Gift { account, offset, bytes }).await.ok()?
        else {
            return None;
        };
    }
    Some(())
}
