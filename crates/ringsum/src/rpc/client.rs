//! Both ends of a call. A wait ends when nothing has moved for a while, however long the whole.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use ringsum_protocol::{Incarnation, Peer, Query};
use ringsum_secure::{Stream, read_value, write_value};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_util::io::{InspectReader, InspectWriter};

use super::{Request, Response};
use crate::net::{DialError, Identity, Purpose};

/// A shard of a round that was sent as float32, in a job of one bit a value, just fits.
const LIMIT_BYTES: usize = 80 << 20;
/// For a request that may queue behind others, or that takes work to answer.
const BULK_STALL: Duration = Duration::from_secs(15);
/// A caller that stays silent for this long is hung up on.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A collective may need three at once to each of 17 neighbours.
const LINES_KEPT: usize = 64;

/// Makes calls, and keeps a few lines open for the next ones.
pub struct RpcClient {
    pub identity: Identity,
    /// In responses.
    pub bytes_received: AtomicU64,
    lines: Mutex<HashMap<Incarnation, Vec<Stream>>>,
}

impl RpcClient {
    pub fn new(identity: Identity) -> Self {
        Self { identity, bytes_received: AtomicU64::new(0), lines: Mutex::default() }
    }

    pub async fn call(&self, whom: &Peer, request: &Request) -> Result<Response, DialError> {
        let patience = self.identity.patience.get();
        let stall = match request {
            Request::CatchUp(Query::History(_) | Query::DialBack) => 2 * patience,
            Request::Probe => BULK_STALL.max(2 * patience),
            _ => patience,
        };
        let exchange = async |mut line: Stream| -> Option<io::Result<Response>> {
            let progress = Progress::default();
            let received = |bytes: &[u8]| {
                progress.note();
                self.bytes_received.fetch_add(bytes.len() as u64, Relaxed);
            };
            let exchanging = async {
                write_value(&mut InspectWriter::new(&mut line, |_| progress.note()), request)
                    .await?;
                read_value(&mut InspectReader::new(&mut line, received), LIMIT_BYTES).await
            };
            let response = progress.unless_stalled(stall, exchanging).await?;
            Some(response.inspect(|_| self.keep(whom, line)))
        };
        let kept = self.lines.lock().get_mut(&whom.incarnation).and_then(Vec::pop);
        // A line that was kept may since have been hung up.
        if let Some(line) = kept
            && let Ok(response) = exchange(line).await.ok_or(DialError::Silent)?
        {
            return Ok(response);
        }
        let line = self.identity.dial(whom, Purpose::Call).await?;
        exchange(line).await.and_then(Result::ok).ok_or(DialError::Silent)
    }

    fn keep(&self, whom: &Peer, line: Stream) {
        let mut lines = self.lines.lock();
        if lines.values().map(|kept| kept.len().max(1)).sum::<usize>() >= LINES_KEPT {
            lines.clear();
        }
        lines.entry(whom.incarnation).or_default().push(line);
    }

    /// Whether this very incarnation is running, and within reach.
    pub async fn reaches(&self, whom: &Peer) -> bool {
        self.identity.dial(whom, Purpose::Call).await.is_ok()
    }

    pub fn hang_up(&self) {
        self.lines.lock().clear();
    }
}

/// Whether any bytes have moved since we last looked.
#[derive(Default)]
struct Progress(AtomicBool);

impl Progress {
    fn note(&self) {
        self.0.store(true, Relaxed);
    }

    /// `None` once nothing has moved for about `stall`.
    async fn unless_stalled<T>(&self, stall: Duration, work: impl Future<Output = T>) -> Option<T> {
        const LOOKS: u32 = 8;
        let (mut work, mut idle_looks) = (pin!(work), 0);
        while idle_looks < LOOKS {
            if let Ok(done) = timeout(stall / LOOKS, &mut work).await {
                return Some(done);
            }
            idle_looks = if self.0.swap(false, Relaxed) { 0 } else { idle_looks + 1 };
        }
        None
    }
}

/// `None` once the caller has gone.
pub async fn next_request(line: &mut (impl AsyncRead + Unpin)) -> Option<Request> {
    let progress = Progress::default();
    let mut line = InspectReader::new(line, |_| progress.note());
    progress.unless_stalled(IDLE_TIMEOUT, read_value(&mut line, LIMIT_BYTES)).await?.ok()
}

pub async fn answer(line: &mut (impl AsyncWrite + Unpin), response: &Response) -> Option<()> {
    let progress = Progress::default();
    let mut line = InspectWriter::new(line, |_| progress.note());
    progress.unless_stalled(BULK_STALL, write_value(&mut line, response)).await?.ok()
}
