//! Both ends of a call, with a limit on every wait.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use ringsum_protocol::{Incarnation, Peer};
use ringsum_secure::{Stream, read_value, write_value};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use super::{Request, Response};
use crate::net::{DialError, Identity, Purpose};

const LIMIT_BYTES: usize = 32 << 20;
const BULK_TIMEOUT: Duration = Duration::from_secs(30);
/// A caller that stays silent for this long is hung up on.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const LINES_KEPT: usize = 32;

/// Makes calls, and keeps a few lines open for the next ones.
pub struct RpcClient {
    pub identity: Identity,
    lines: Mutex<HashMap<Incarnation, Stream>>,
}

impl RpcClient {
    pub fn new(identity: Identity) -> Self {
        Self { identity, lines: Mutex::default() }
    }

    pub async fn call(&self, whom: &Peer, request: &Request) -> Result<Response, DialError> {
        let limit = match request {
            Request::History { .. }
            | Request::SnapshotPart { .. }
            | Request::Handoff { .. }
            | Request::Probe
            | Request::Reach(_) => BULK_TIMEOUT,
            _ => self.identity.dial_timeout,
        };
        let exchange = async |mut line: Stream| -> io::Result<Response> {
            write_value(&mut line, request).await?;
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
    pub async fn reaches(&self, whom: &Peer) -> bool {
        self.identity.dial(whom, Purpose::Call).await.is_ok()
    }

    pub fn hang_up(&self) {
        self.lines.lock().clear();
    }
}

/// `None` once the caller has gone.
pub async fn next_request(line: &mut (impl AsyncRead + Unpin)) -> Option<Request> {
    timeout(IDLE_TIMEOUT, read_value(line, LIMIT_BYTES)).await.ok()?.ok()
}

pub async fn answer(line: &mut (impl AsyncWrite + Unpin), answer: &Response) -> Option<()> {
    timeout(BULK_TIMEOUT, write_value(line, answer)).await.ok()?.ok()
}
