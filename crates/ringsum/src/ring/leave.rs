//! Going while the job goes on: stepping out of the ring, and copying the residual to a member.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use ringsum_protocol::{Peer, Stamp};
use serde_bytes::ByteBuf;
use tokio::time::{sleep, timeout};

use super::wait_limit::WaitLimit;
use super::{Caller, Model, POLL_EVERY, Ring};
use crate::error::Error;
use crate::log::Level;
use crate::net::BULK_BYTES;
use crate::node::{Handoff, Node};
use crate::rpc::{Request, Response, RpcClient, shuffled};

/// How long a recipient has to get its view written, before another is tried.
const RECIPIENT_TIMEOUT: Duration = Duration::from_secs(5);
const OFFER_AGAIN_AFTER: Duration = Duration::from_millis(50);
const LOG_EVERY: Duration = Duration::from_secs(5);
const PART_VALUES: usize = BULK_BYTES / size_of::<f32>();

impl Ring {
    /// Hands the residual to a member that stays, and ends this worker. After an error it has not
    /// left, and may go on.
    pub fn leave(&self, caller: &mut dyn Caller) -> Result<(), Error> {
        let node = &self.node;
        let runtime = self.runtime.lock().as_ref().map(|runtime| runtime.handle().clone());
        let runtime = runtime.ok_or(Error::Closed)?;
        self.withdraw(&mut node.state.lock());
        // Abstaining would change the residual that is being handed over.
        node.update(|state, now| state.worker.forbid_skipping(now));
        let mut limit = WaitLimit::new(&self.node.config);
        self.wait(caller, Model::Unknown, |state| {
            // Once a view has passed our round, it names the residual that counts.
            let passed = state.worker.position().round < state.worker.view().start.round;
            let is_free = state.handoff == Handoff::None && !state.worker.awaits_handoff();
            if !(is_free && state.is_settled() && (passed || !state.worker.in_doubt())) {
                return limit.reached(state).map(Err);
            }
            state.handoff = Handoff::Leaving;
            state.catch_up.caller_is_leaving();
            state.worker.step_out(node.now());
            node.follow_up(state);
            Some(Ok(()))
        })?;

        let offering = runtime.spawn(offer_residual(node.clone()));
        let left = self.wait(caller, Model::Unknown, |state| {
            match state.worker.view().find(&node.me().name) {
                None if state.is_settled() => Some(Ok(())),
                _ if offering.is_finished() => {
                    let why = "no member stays that has the memory to take this worker's \
                               residual; if the job is over, call close()";
                    Some(Err(Error::StepAborted(why.to_owned())))
                }
                _ => limit.reached(state).map(Err),
            }
        });
        offering.abort();
        node.state.lock().handoff = Handoff::None;
        left.inspect(|()| self.close())
    }

    /// A leaver needs a ring to write the view that ends its handoff and to tell it so, even if the job is over.
    pub(super) fn wait_for_leavers(&self) {
        let Some(runtime) = self.runtime.lock().as_ref().map(|runtime| runtime.handle().clone())
        else {
            return;
        };
        let (node, (done, is_done)) = (self.node.clone(), mpsc::channel::<()>());
        runtime.spawn(async move {
            while is_anyone_leaving(&node).await {
                sleep(POLL_EVERY).await;
            }
            drop(done);
        });
        _ = is_done.recv();
    }
}

/// Only the leaver knows whether it has given up, and it does once it stops making progress.
async fn is_anyone_leaving(node: &Node) -> bool {
    let leavers = {
        let state = node.state.lock();
        let can_help = state.failure.is_none() && state.worker.rank().is_some();
        if can_help { state.watch.leavers() } else { Vec::new() }
    };
    for leaver in &leavers {
        if let Ok(Response::Busy) = node.rpc.call(leaver, &Request::IsLeaving).await {
            return true;
        }
    }
    false
}

/// Offers the residual to one member after another. Ends once that has long made no progress.
async fn offer_residual(node: Arc<Node>) {
    let (mut progressed, mut logged, mut furthest) = (Instant::now(), Instant::now(), 0);
    while progressed.elapsed() < 2 * node.config.refuse_after() {
        let view = node.state.lock().worker.view().clone();
        let Some(&recipient) = shuffled(&view, node.me()).first() else { return };
        let on_progress = |offset| {
            if offset > furthest {
                (progressed, furthest) = (Instant::now(), offset);
            }
            if logged.elapsed() >= LOG_EVERY {
                logged = Instant::now();
                let (name, percent) =
                    (&recipient.name, 100 * offset / node.layout.buffer_len().max(1));
                node.say(Level::Info, format!("handing the residual to {name}: {percent}% sent"));
            }
        };
        match send_residual(&node, recipient, on_progress).await {
            Some(Response::Done) => {
                _ = timeout(RECIPIENT_TIMEOUT, evicted(&node, recipient)).await;
                progressed = Instant::now();
            }
            // It is taking another's, and will then be free.
            Some(Response::Busy) => progressed = Instant::now(),
            _ => {}
        }
        sleep(OFFER_AGAIN_AFTER).await;
    }
}

async fn evicted(node: &Node, recipient: &Peer) {
    while node.state.lock().worker.view().rank_of(recipient.incarnation).is_some() {
        sleep(POLL_EVERY).await;
    }
}

/// Returns the recipient's last response.
async fn send_residual(
    node: &Node,
    recipient: &Peer,
    mut on_progress: impl FnMut(usize),
) -> Option<Response> {
    let (stamp, inherited) = {
        let residual = &node.workspace.try_read()?.residual;
        let stamp = residual.stamp()?;
        let is_known = !residual.inherited.is_unknown(stamp);
        (stamp, is_known.then(|| residual.inherited.leavers_in(stamp.version)))
    };
    // The recipient takes all parts on one connection, so no other call may borrow it.
    let rpc = RpcClient::new(node.rpc.identity.clone());
    for offset in (0..node.layout.buffer_len().max(1)).step_by(PART_VALUES) {
        let bytes = part(node, stamp, offset)?;
        let request = Request::Handoff { stamp, inherited: inherited.clone(), offset, bytes };
        match rpc.call(recipient, &request).await.ok()? {
            Response::Done => on_progress(offset),
            refusal => return Some(refusal),
        }
    }
    Some(Response::Done)
}

/// `None` if the residual is no longer the one that `stamp` names.
fn part(node: &Node, stamp: Stamp, offset: usize) -> Option<ByteBuf> {
    let residual = &node.workspace.read().residual;
    let rest = &residual.values().filter(|_| residual.stamp() == Some(stamp))?[offset..];
    Some(ByteBuf::from(bytemuck::cast_slice(&rest[..rest.len().min(PART_VALUES)])))
}
