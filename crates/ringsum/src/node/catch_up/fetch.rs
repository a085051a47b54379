//! Fetches from members what a worker has missed: turns to replay, or a snapshot.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::stream::{self, FuturesOrdered, StreamExt, TryStreamExt};
use ringsum_protocol::{Position, Record, Worker};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::call::{Answer, Ask, Phone, SnapshotHeader, Supply, shuffled};
use crate::history::{Piece, Shares};
use crate::net::DialError;

/// How many shares are fetched at once.
const AT_ONCE: usize = 12;
/// Later batches keep the link full while an earlier one waits for its last share.
const BATCHES_AT_ONCE: usize = 4;
/// How far down the ranks a share is looked for. Members that came later may outrank its keepers.
const KEEPERS_TRIED: usize = 24;
/// How long a donor is given to get and save its model, before another is asked.
const DONOR_PATIENCE: Duration = Duration::from_secs(5);
const ASK_DONOR_EVERY: Duration = Duration::from_millis(25);
/// While a donor's caller is away, we look this often for a member whose caller is not.
const LOOK_AROUND_EVERY: Duration = Duration::from_millis(100);

pub enum Lacking {
    /// Those that would hold it say that they do not, or are dead.
    Forgotten,
    /// One of them may, but did not answer or was not that far yet.
    ForNow,
    /// They hold different results for this turn, which breaks the promise of agreement.
    Disputed(u64),
}

/// Delivers the first of these turns, and more in order for as long as there is room for them.
pub async fn turns(
    phone: &Phone,
    record: &Record,
    shares: Shares,
    turns: Range<u64>,
    has_room: impl Fn() -> bool,
    deliver: impl Fn(Vec<Piece>),
) -> Result<(), Lacking> {
    let slots = &Semaphore::new(AT_ONCE);
    let fetches = shares.batches(turns).take_while(|_| has_room()).map(|turns| async move {
        let wanted = turns.clone().count();
        batch(phone, record, shares, turns, slots).await.map(|pieces| (pieces, wanted))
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

/// The first of these turns, and perhaps more, each with its whole result.
async fn batch(
    phone: &Phone,
    record: &Record,
    shares: Shares,
    turns: Range<u64>,
    slots: &Semaphore,
) -> Result<Vec<Piece>, Lacking> {
    let turns = &turns;
    let mut fetched = FuturesOrdered::from_iter((0..shares.count).map(|share| async move {
        let _slot = slots.acquire().await;
        self::share(phone, record, shares, turns.clone(), share).await
    }));
    let mut whole = fetched.try_next().await?.unwrap_or_default();
    while let Some(pieces) = fetched.try_next().await? {
        whole.truncate(pieces.len());
        for (whole, piece) in whole.iter_mut().zip(pieces) {
            if whole.turn.verdict != piece.turn.verdict {
                return Err(Lacking::Disputed(piece.turn.number));
            }
            whole.bytes.extend(piece.bytes);
        }
    }
    let is_whole =
        |piece: &Piece| piece.turn.refusal.is_some() || piece.bytes.len() == shares.result_bytes;
    if whole.iter().all(is_whole) { Ok(whole) } else { Err(Lacking::Forgotten) }
}

async fn share(
    phone: &Phone,
    record: &Record,
    shares: Shares,
    turns: Range<u64>,
    share: usize,
) -> Result<Vec<Piece>, Lacking> {
    let mut lacking = Lacking::Forgotten;
    let keepers = shares
        .sources(record, turns.start, share)
        .into_iter()
        .map(|place| &record.members[place].worker);
    let mut keepers = VecDeque::from_iter(
        keepers.filter(|&keeper| *keeper != phone.identity.me).take(KEEPERS_TRIED),
    );
    while let Some(keeper) = keepers.pop_front() {
        match phone.ask(keeper, &Ask::History { turns: turns.clone(), share }).await {
            Ok(Answer::History { pieces, .. }) if are_first_of(&pieces, &turns) => {
                return Ok(pieces);
            }
            Ok(Answer::History { next_turn, .. }) if next_turn > turns.start => {}
            Ok(Answer::Busy) => keepers.push_back(keeper),
            Err(DialError::Gone) => {}
            _ => lacking = Lacking::ForNow,
        }
    }
    Err(lacking)
}

fn are_first_of(pieces: &[Piece], turns: &Range<u64>) -> bool {
    let numbers = pieces.iter().map(|piece| piece.turn.number);
    !pieces.is_empty() && numbers.eq(turns.clone().take(pieces.len()))
}

/// A member's state between two turns.
pub struct Snapshot {
    pub position: Position,
    pub model: Vec<u8>,
    pub codec: Vec<u8>,
}

/// `None` if neither the donor nor one in its stead gives one, in the ring of `record`.
pub async fn snapshot(
    phone: &Phone,
    record: &Record,
    donor: &Worker,
    model: bool,
    turn: u64,
) -> Option<Snapshot> {
    let (donor, header) = offer(phone, record, donor, model, turn).await?;
    let mut bytes = Vec::new();
    while bytes.len() < header.bytes {
        match phone
            .ask(donor, &Ask::SnapshotPart { id: header.id, offset: bytes.len() })
            .await
            .ok()?
        {
            Answer::Bytes(part) if !part.is_empty() => bytes.extend_from_slice(&part),
            _ => return None,
        }
    }
    let codec = bytes.split_off(bytes.len().checked_sub(header.codec_bytes)?);
    Some(Snapshot { position: header.position, model: bytes, codec })
}

/// Waits for a snapshot to be offered. Every member that is asked will stop to save its model, so
/// a donor is given up only for one that can do so at once.
async fn offer<'a>(
    phone: &Phone,
    record: &'a Record,
    mut donor: &'a Worker,
    model: bool,
    turn: u64,
) -> Option<(&'a Worker, SnapshotHeader)> {
    let (began, mut stand_in) = (Instant::now(), None);
    while began.elapsed() < DONOR_PATIENCE {
        let answer = phone.ask(donor, &Ask::Snapshot { model, turn }).await.ok()?;
        match (answer, stand_in.take()) {
            (Answer::Snapshot(header), _) if header.ring == record.ring => {
                return Some((donor, header));
            }
            (Answer::Later, _) if model => sleep(ASK_DONOR_EVERY).await,
            (Answer::CallerAway, Some(member)) => donor = member,
            // Callers come in at about the same time, so the donor's gets a moment more.
            (Answer::CallerAway, None) => {
                (stand_in, ()) = tokio::join!(ready_donor(phone, record), sleep(LOOK_AROUND_EVERY))
            }
            _ => return None,
        }
    }
    None
}

/// A member at random, if it could save its model now.
async fn ready_donor<'a>(phone: &Phone, record: &'a Record) -> Option<&'a Worker> {
    let member = *shuffled(record, &phone.identity.me).first()?;
    match timeout(DONOR_PATIENCE / 5, phone.ask(member, &Ask::Standing)).await {
        Ok(Ok(Answer::Standing(standing))) if standing.model == Supply::AtOnce => Some(member),
        _ => None,
    }
}
