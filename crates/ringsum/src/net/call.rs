//! Questions that one worker asks another, and their answers.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ringsum_protocol::{Account, Candidate, Incarnation, Position, Record, RingId, Worker};
use ringsum_secure::{Stream, read_value, write_value};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use super::door::{DialError, Identity, Purpose};
use crate::history::Piece;
use crate::residual::Stamp;
use crate::status::{LobbyView, Pulse};
use crate::terms::Terms;

/// Anything large is moved in parts of this size, so that every wait can have a limit.
pub const BULK_BYTES: usize = 2 << 20;
const LIMIT_BYTES: usize = 32 << 20;
const BULK_TIMEOUT: Duration = Duration::from_secs(30);
/// A caller that stays silent for this long is hung up on.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const LINES_KEPT: usize = 32;

#[derive(Serialize, Deserialize)]
pub enum Ask {
    /// To the host of a lobby. `replaces` is an earlier bearer of our name that we found dead.
    Enrol {
        holds: Vec<Stamp>,
        fingerprint: u64,
        replaces: Option<Incarnation>,
    },
    /// Answered with the record, or with the terms if they are not ours.
    Join {
        fingerprint: u64,
    },
    Record,
    Standing,
    /// From an observer, to a member or to the host of a lobby.
    Status,
    /// To measure its own link, so that the caller can compare.
    Probe,
    /// To dial this worker, and say whether that worked.
    Reach(Worker),
    /// One share of each of these turns' results.
    History {
        turns: Range<u64>,
        share: usize,
    },
    /// The codec's state and, if `model`, the caller's too, as of `turn` or later.
    Snapshot {
        model: bool,
        turn: u64,
    },
    SnapshotPart {
        id: u64,
        offset: usize,
    },
    Admit {
        candidate: Candidate,
        ring: RingId,
    },
    /// The next part of the residual of a worker that is leaving.
    Gift {
        account: Account,
        offset: usize,
        bytes: ByteBuf,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Done,
    /// Not now, or not from this worker.
    Later,
    /// `quarrel` tells of a worker that was refused, and so may never come.
    Enrolled {
        present: usize,
        quarrel: Option<String>,
        given_up: bool,
    },
    NameTaken(Worker),
    OtherTerms(Box<Terms>),
    Record(Arc<Record>),
    Standing(Standing),
    Pulse(Box<Pulse>),
    Lobby(LobbyView),
    /// In bits a second.
    Rate(f64),
    Reached(bool),
    History {
        pieces: Vec<Piece>,
        next_turn: u64,
    },
    Snapshot(SnapshotHeader),
    Bytes(ByteBuf),
}

/// Where a member stands.
#[derive(Serialize, Deserialize)]
pub struct Standing {
    pub ring: RingId,
    pub position: Position,
    pub stalled: bool,
    pub blocked: Option<String>,
}

/// Describes a snapshot, whose bytes are the model's and then the codec's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SnapshotHeader {
    pub id: u64,
    /// The donor's ring when it answered.
    pub ring: RingId,
    pub position: Position,
    pub codec_bytes: usize,
    pub bytes: usize,
}

/// Makes calls, and keeps a few lines open for the next ones.
pub struct Phone {
    pub identity: Identity,
    lines: Mutex<HashMap<Incarnation, Stream>>,
}

impl Phone {
    pub fn new(identity: Identity) -> Self {
        Self { identity, lines: Mutex::default() }
    }

    pub async fn ask(&self, whom: &Worker, ask: &Ask) -> Result<Answer, DialError> {
        let limit = match ask {
            Ask::History { .. }
            | Ask::SnapshotPart { .. }
            | Ask::Gift { .. }
            | Ask::Probe
            | Ask::Reach(_) => BULK_TIMEOUT,
            _ => self.identity.dial_timeout,
        };
        let exchange = async |mut line: Stream| -> io::Result<Answer> {
            write_value(&mut line, ask).await?;
            let answer = read_value(&mut line, LIMIT_BYTES).await?;
            let mut lines = self.lines.lock();
            if lines.len() >= LINES_KEPT {
                lines.clear();
            }
            lines.insert(whom.incarnation, line);
            Ok(answer)
        };
        let kept = self.lines.lock().remove(&whom.incarnation);
        // A line that was kept may since have been hung up.
        if let Some(line) = kept
            && let Ok(answer) =
                timeout(limit, exchange(line)).await.map_err(|_| DialError::Silent)?
        {
            return Ok(answer);
        }
        let line = self.identity.dial(whom, Purpose::Call).await?;
        timeout(limit, exchange(line)).await.ok().and_then(Result::ok).ok_or(DialError::Silent)
    }

    /// Whether this very incarnation is running, and within reach.
    pub async fn reaches(&self, whom: &Worker) -> bool {
        self.identity.dial(whom, Purpose::Call).await.is_ok()
    }

    pub fn hang_up(&self) {
        self.lines.lock().clear();
    }
}

/// `None` once the caller has gone.
pub async fn next_ask(line: &mut (impl AsyncRead + Unpin)) -> Option<Ask> {
    timeout(IDLE_TIMEOUT, read_value(line, LIMIT_BYTES)).await.ok()?.ok()
}

pub async fn answer(line: &mut (impl AsyncWrite + Unpin), answer: &Answer) -> Option<()> {
    timeout(BULK_TIMEOUT, write_value(line, answer)).await.ok()?.ok()
}
