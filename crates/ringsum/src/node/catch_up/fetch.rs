//! Fetches a snapshot whenever catch-up wants one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ringsum_protocol::{Peer, Position, View};
use tokio::time::{sleep, timeout};

use super::Bootstrap;
use crate::node::Node;
use crate::rpc::{Request, Response, RpcClient, SnapshotHeader, Supply, first_response, shuffled};

const POLL_EVERY: Duration = Duration::from_millis(100);
const MEMBERS_TRIED: usize = 8;
/// How long a donor is given to get and save its model, before another is asked.
const DONOR_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_DONOR_EVERY: Duration = Duration::from_millis(25);
/// While a donor's caller is away, we look this often for a member whose caller is not.
const LOOK_AROUND_EVERY: Duration = Duration::from_millis(100);

/// `bootstrap` lasts until we have the first model.
pub async fn fetch_snapshots(node: &Node, mut bootstrap: Option<Bootstrap>) {
    loop {
        let (wanted, view) = {
            let state = node.state.lock();
            let wanted = state.catch_up.snapshot_wanted(&state.worker);
            (wanted.filter(|_| state.donation.received.is_none()), state.worker.view().clone())
        };
        let Some(round) = wanted else {
            sleep(ASK_DONOR_EVERY).await;
            continue;
        };
        let members = shuffled(&view, node.me()).into_iter().take(MEMBERS_TRIED).collect();
        let found = first_response(members, |member| async move {
            match node.rpc.call(member, &Request::Standing).await {
                Ok(Response::Standing(standing)) => Some((member.clone(), standing)),
                _ => None,
            }
        })
        .await;
        if let Some(bootstrap) = &mut bootstrap
            && let Err(error) = bootstrap.check(node, &view, found.as_ref().map(|f| &f.1)).await
        {
            return node.fail(&mut node.state.lock(), error);
        }
        let parent = bootstrap.as_mut().and_then(|bootstrap| bootstrap.parent.take());
        let able = found.filter(|(_, standing)| standing.model >= Supply::AtNextCall);
        if let Some(donor) = parent.or(able.map(|(member, _)| member))
            && let Some(snapshot) =
                snapshot(&node.rpc, &view, &donor, node.config.shares_model, round).await
        {
            bootstrap = None;
            node.state.lock().donation.received = Some(Arc::new(snapshot));
            node.news.notify_all();
        }
        sleep(POLL_EVERY).await;
    }
}

/// A member's state between two rounds.
pub struct Snapshot {
    pub position: Position,
    pub model: Vec<u8>,
    pub codec: Vec<u8>,
}

/// `None` if neither the donor nor one in its stead gives one, in the ring of `view`.
pub async fn snapshot(
    rpc: &RpcClient,
    view: &View,
    donor: &Peer,
    model: bool,
    round: u64,
) -> Option<Snapshot> {
    let (donor, header) = offer(rpc, view, donor, model, round).await?;
    let mut bytes = Vec::new();
    while bytes.len() < header.bytes {
        match rpc
            .call(donor, &Request::SnapshotPart { id: header.id, offset: bytes.len() })
            .await
            .ok()?
        {
            Response::Bytes(part) if !part.is_empty() => bytes.extend_from_slice(&part),
            _ => return None,
        }
    }
    let codec = bytes.split_off(bytes.len().checked_sub(header.codec_bytes)?);
    Some(Snapshot { position: header.position, model: bytes, codec })
}

/// Waits for a snapshot to be offered. Every member that is asked will stop to save its model, so
/// a donor is given up only for one that can do so at once.
async fn offer<'a>(
    rpc: &RpcClient,
    view: &'a View,
    mut donor: &'a Peer,
    model: bool,
    round: u64,
) -> Option<(&'a Peer, SnapshotHeader)> {
    let (began, mut stand_in) = (Instant::now(), None);
    while began.elapsed() < DONOR_TIMEOUT {
        let answer = rpc.call(donor, &Request::Snapshot { model, round }).await.ok()?;
        match (answer, stand_in.take()) {
            (Response::Snapshot(header), _) if header.ring == view.ring => {
                return Some((donor, header));
            }
            (Response::Later, _) if model => sleep(ASK_DONOR_EVERY).await,
            (Response::CallerAway, Some(member)) => donor = member,
            // Callers come in at about the same time, so the donor's gets a moment more.
            (Response::CallerAway, None) => {
                (stand_in, ()) = tokio::join!(ready_donor(rpc, view), sleep(LOOK_AROUND_EVERY))
            }
            _ => return None,
        }
    }
    None
}

/// A member at random, if it could save its model now.
async fn ready_donor<'a>(rpc: &RpcClient, view: &'a View) -> Option<&'a Peer> {
    let member = *shuffled(view, &rpc.identity.me).first()?;
    match timeout(DONOR_TIMEOUT / 5, rpc.call(member, &Request::Standing)).await {
        Ok(Ok(Response::Standing(standing))) if standing.model == Supply::AtOnce => Some(member),
        _ => None,
    }
}
