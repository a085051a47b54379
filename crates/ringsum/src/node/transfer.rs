//! Carries the requests and responses of state transfer.
//! `ring/snapshot.rs` does the part that needs the caller.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ringsum_protocol::transfer::{LONGEST_WAIT, Progress, Request, Response, Unreachable};
use ringsum_protocol::{Incarnation, Peer};
use ringsum_secure::{Stream, read_value, write_value};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::io::InspectReader;

use super::{Node, State};
use crate::net::{DialError, Purpose};
use crate::status::TransferStatus;
use ringsum_protocol::encoding::encode;

const REQUEST_LIMIT_BYTES: usize = 1 << 10;
/// A manifest holds the codec's state, which grows with the root of the model's size.
const RESPONSE_LIMIT_BYTES: usize = 1 << 30;
const CHUNK_LIMIT_BYTES: usize = 2 << 20;
/// A server hangs up on a connection that has been idle for twice this long.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// It also gives up a response after this long, which bounds the memory that a frozen joiner pins.
const LONGEST_RESPONSE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct TransferLines {
    responders: HashMap<u64, oneshot::Sender<Response>>,
    idle_connections: HashMap<Incarnation, Vec<(Stream, Instant)>>,
}

impl TransferLines {
    pub fn respond(&mut self, ticket: u64, response: Response) {
        if let Some(responder) = self.responders.remove(&ticket) {
            _ = responder.send(response);
        }
    }

    pub fn hang_up(&mut self) {
        self.idle_connections.clear();
    }

    pub fn hang_up_if_idle(&mut self) {
        self.idle_connections.retain(|_, kept| {
            kept.retain(|(_, since)| since.elapsed() < KEPT_FOR);
            !kept.is_empty()
        });
    }
}

impl Node {
    pub(super) async fn ask_for_state(
        &self,
        to: &Peer,
        request: &Request,
    ) -> Result<Response, Unreachable> {
        let kept =
            self.state.lock().transfer.idle_connections.get_mut(&to.incarnation).and_then(Vec::pop);
        if let Some((stream, _)) = kept {
            match self.exchange(to, stream, request).await {
                Ok(response) => return Ok(response),
                Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                    return Err(Unreachable::Silent);
                }
                // It may only have hung up, and a new connection tells whether it has died.
                Err(_) => {}
            }
        }
        match self.rpc.identity.dial(to, Purpose::Transfer).await {
            Ok(stream) => self.exchange(to, stream, request).await.map_err(|_| Unreachable::Silent),
            Err(DialError::Gone) => Err(Unreachable::Gone),
            Err(_) => Err(Unreachable::Silent),
        }
    }

    /// Takes as long as the response does, provided that its bytes keep coming.
    async fn exchange(
        &self,
        to: &Peer,
        mut stream: Stream,
        request: &Request,
    ) -> io::Result<Response> {
        let has_moved = AtomicBool::new(false);
        let response = {
            let note = |bytes: &[u8]| _ = has_moved.fetch_or(!bytes.is_empty(), Relaxed);
            let mut line = InspectReader::new(self.as_background(&mut stream), note);
            let mut exchange = pin!(async {
                write_value(&mut line, request).await?;
                read_response(&mut line).await
            });
            loop {
                match timeout(self.config.dial_timeout() + LONGEST_WAIT, &mut exchange).await {
                    Ok(response) => break response?,
                    Err(_) if has_moved.swap(false, Relaxed) => {}
                    Err(_) => return Err(io::ErrorKind::TimedOut.into()),
                }
            }
        };
        let connections = &mut self.state.lock().transfer.idle_connections;
        connections.entry(to.incarnation).or_default().push((stream, Instant::now()));
        Ok(response)
    }

    /// Ends when the other worker has gone.
    pub(super) async fn serve_state(&self, from: Peer, stream: Stream) -> Option<()> {
        let mut line = self.as_background(stream);
        loop {
            let request = read_value(&mut line, REQUEST_LIMIT_BYTES);
            let request = timeout(2 * KEPT_FOR, request).await.ok()?.ok()?;
            let (responder, response) = oneshot::channel();
            self.update(|state, now| {
                match state.worker.state_requested(from.clone(), request, now) {
                    Ok(response) => _ = responder.send(response),
                    Err(ticket) => _ = state.transfer.responders.insert(ticket, responder),
                }
            });
            let response = response.await.ok()?;
            timeout(LONGEST_RESPONSE, write_response(&mut line, response)).await.ok()?.ok()?;
        }
    }

    pub(super) fn transfers(&self, state: &State) -> Vec<TransferStatus> {
        let status = |(worker, Progress { done_bytes, total_bytes }): (&Peer, _)| TransferStatus {
            worker: worker.name.clone(),
            done_bytes,
            total_bytes,
        };
        state.worker.transfer().downloads(self.me()).map(status).collect()
    }
}

/// A chunk's bytes follow its response as they are, so that neither end copies them.
async fn write_response(
    line: &mut (impl AsyncWrite + Unpin),
    mut response: Response,
) -> io::Result<()> {
    let Response::Chunk(chunk) = &mut response else { return write_value(line, &response).await };
    let bytes = std::mem::take(&mut chunk.bytes);
    let head = encode(&response);
    let lengths = [head.len(), bytes.len()].map(|len| (len as u32).to_le_bytes());
    line.write_all(&[&lengths[0][..], &head, &lengths[1]].concat()).await?;
    line.write_all(&bytes).await?;
    line.flush().await
}

async fn read_response(line: &mut (impl AsyncRead + Unpin)) -> io::Result<Response> {
    let mut response = read_value(line, RESPONSE_LIMIT_BYTES).await?;
    if let Response::Chunk(chunk) = &mut response {
        let len = line.read_u32_le().await? as usize;
        if len > CHUNK_LIMIT_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (mut bytes, mut rest) = (Vec::with_capacity(len), line.take(len as u64));
        while bytes.len() < len {
            if rest.read_buf(&mut bytes).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        chunk.bytes = bytes.into();
    }
    Ok(response)
}
