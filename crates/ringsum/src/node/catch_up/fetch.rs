//! Fetches from members what a worker has missed: rounds to replay, or a snapshot.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::stream::{self, FuturesOrdered, StreamExt, TryStreamExt};
use ringsum_protocol::{Peer, Position, View};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::history::{Piece, Shards};
use crate::net::DialError;
use crate::rpc::{Request, Response, RpcClient, SnapshotHeader, Supply, shuffled};

/// How many shards are fetched at once.
const AT_ONCE: usize = 12;
/// Later batches keep the link full while an earlier one waits for its last shard.
const BATCHES_AT_ONCE: usize = 4;
/// How far down the ranks a shard is looked for. Members that came later may outrank its holders.
const HOLDERS_TRIED: usize = 24;
/// How long a donor is given to get and save its model, before another is asked.
const DONOR_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_DONOR_EVERY: Duration = Duration::from_millis(25);
/// While a donor's caller is away, we look this often for a member whose caller is not.
const LOOK_AROUND_EVERY: Duration = Duration::from_millis(100);

pub enum Lacking {
    /// Those that would hold it say that they do not, or are dead.
    Forgotten,
    /// One of them may, but did not answer or was not that far yet.
    ForNow,
    /// They hold different results for this round, which breaks the promise of agreement.
    Disputed(u64),
}

/// Delivers the first of these rounds, and more in order for as long as there is room for them.
pub async fn rounds(
    rpc: &RpcClient,
    view: &View,
    shards: Shards,
    rounds: Range<u64>,
    has_room: impl Fn() -> bool,
    deliver: impl Fn(Vec<Piece>),
) -> Result<(), Lacking> {
    let slots = &Semaphore::new(AT_ONCE);
    let fetches = shards.batches(rounds).take_while(|_| has_room()).map(|rounds| async move {
        let wanted = rounds.clone().count();
        batch(rpc, view, shards, rounds, slots).await.map(|pieces| (pieces, wanted))
    });
    let mut fetched = stream::iter(fetches).buffered(BATCHES_AT_ONCE);
    while let Some((pieces, wanted)) = fetched.try_next().await? {
        let is_short = pieces.len() < wanted;
        deliver(pieces);
        if is_short {
            break;
        }
    }
    Ok(())
}

/// The first of these rounds, and perhaps more, each with its whole result.
async fn batch(
    rpc: &RpcClient,
    view: &View,
    shards: Shards,
    rounds: Range<u64>,
    slots: &Semaphore,
) -> Result<Vec<Piece>, Lacking> {
    let rounds = &rounds;
    let mut fetched = FuturesOrdered::from_iter((0..shards.count).map(|shard| async move {
        let _slot = slots.acquire().await;
        self::shard(rpc, view, shards, rounds.clone(), shard).await
    }));
    let mut whole = fetched.try_next().await?.unwrap_or_default();
    while let Some(pieces) = fetched.try_next().await? {
        whole.truncate(pieces.len());
        for (whole, piece) in whole.iter_mut().zip(pieces) {
            if whole.round.result != piece.round.result {
                return Err(Lacking::Disputed(piece.round.number));
            }
            whole.bytes.extend(piece.bytes);
        }
    }
    let is_whole =
        |piece: &Piece| piece.round.refusal.is_some() || piece.bytes.len() == shards.result_bytes;
    if whole.iter().all(is_whole) { Ok(whole) } else { Err(Lacking::Forgotten) }
}

async fn shard(
    rpc: &RpcClient,
    view: &View,
    shards: Shards,
    rounds: Range<u64>,
    shard: usize,
) -> Result<Vec<Piece>, Lacking> {
    let mut lacking = Lacking::Forgotten;
    let holders = shards
        .sources(view, rounds.start, shard)
        .into_iter()
        .map(|rank| &view.members[rank].worker);
    let mut holders = VecDeque::from_iter(
        holders.filter(|&holder| *holder != rpc.identity.me).take(HOLDERS_TRIED),
    );
    while let Some(holder) = holders.pop_front() {
        match rpc.call(holder, &Request::History { rounds: rounds.clone(), shard }).await {
            Ok(Response::History { pieces, .. }) if are_first_of(&pieces, &rounds) => {
                return Ok(pieces);
            }
            Ok(Response::History { next_round, .. }) if next_round > rounds.start => {}
            Ok(Response::Busy) => holders.push_back(holder),
            Err(DialError::Gone) => {}
            _ => lacking = Lacking::ForNow,
        }
    }
    Err(lacking)
}

fn are_first_of(pieces: &[Piece], rounds: &Range<u64>) -> bool {
    let numbers = pieces.iter().map(|piece| piece.round.number);
    !pieces.is_empty() && numbers.eq(rounds.clone().take(pieces.len()))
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
