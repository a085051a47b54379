//! What a link carries: chunks, protocol messages and pings, each as a header and a payload.
//!
//! The connection vouches for the job and the sender, so a frame names neither, and a result can be
//! passed on as the very bytes that it came in.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use ringsum_protocol::{Message, RingId};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::engine::Refusal;

/// Far above the largest chunk or record.
const PAYLOAD_LIMIT_BYTES: usize = 8 << 20;
/// Every frame starts with its kind, and its payload's length.
const PREFIX_BYTES: usize = 5;
/// A chunk's goes on with its ring, turn and number.
const HEADER_BYTES: usize = PREFIX_BYTES + 20;

const PING: u8 = 0;
const MESSAGE: u8 = 1;
/// The kind of a chunk is this, with flags.
const CHUNK: u8 = 4;
const GATHER: u8 = 1;
const REFUSED: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pass {
    Reduce,
    Gather,
}

#[derive(Clone, Copy, Debug)]
pub struct Label {
    pub ring: RingId,
    pub turn: u64,
    pub chunk: usize,
    pub pass: Pass,
    /// The payload is a [`Refusal`], and not values.
    pub refused: bool,
}

/// One chunk's message or result, ready for the wire.
pub struct Frame {
    pub label: Label,
    buffer: Vec<u8>,
    len: usize,
    pool: Arc<Pool>,
}

impl Frame {
    pub fn wire(&self) -> &[u8] {
        &self.buffer[..self.len]
    }

    pub fn payload(&self) -> &[u8] {
        &self.buffer[HEADER_BYTES..self.len]
    }

    pub fn payload_mut(&mut self) -> &mut [u8] {
        &mut self.buffer[HEADER_BYTES..self.len]
    }

    pub fn refusal(&self) -> Option<Refusal> {
        self.label.refused.then(|| postcard::from_bytes(self.payload()).ok()).flatten()
    }

    /// The memory that it holds.
    pub fn footprint(&self) -> usize {
        self.buffer.len()
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        let buffer = std::mem::take(&mut self.buffer);
        self.pool.free.lock().entry(buffer.len()).or_default().push(buffer);
    }
}

/// Frames' buffers by size, used again from step to step so that a steady step faults in no page.
#[derive(Default)]
pub struct Pool {
    free: Mutex<HashMap<usize, Vec<Vec<u8>>>>,
}

impl Pool {
    /// A frame whose payload is yet to be written.
    pub fn frame(self: &Arc<Self>, label: Label, payload_bytes: usize) -> Frame {
        let len = HEADER_BYTES + payload_bytes;
        let size = len.next_multiple_of(512);
        let reused = self.free.lock().get_mut(&size).and_then(Vec::pop);
        let mut buffer = reused.unwrap_or_else(|| vec![0; size]);

        let gather = if label.pass == Pass::Gather { GATHER } else { 0 };
        buffer[0] = CHUNK | gather | if label.refused { REFUSED } else { 0 };
        buffer[1..5].copy_from_slice(&(payload_bytes as u32).to_le_bytes());
        buffer[5..9].copy_from_slice(&label.ring.number.to_le_bytes());
        buffer[9..13].copy_from_slice(&label.ring.nonce.to_le_bytes());
        buffer[13..21].copy_from_slice(&label.turn.to_le_bytes());
        buffer[21..25].copy_from_slice(&(label.chunk as u32).to_le_bytes());
        Frame { label, buffer, len, pool: self.clone() }
    }

    /// Lets go of the free buffers, since a new ring's chunks have other sizes.
    pub fn clear(&self) {
        self.free.lock().clear();
    }
}

pub enum Incoming {
    Ping,
    Message(Message),
    Chunk(Frame),
}

pub fn ping() -> Vec<u8> {
    vec![PING, 0, 0, 0, 0]
}

pub fn message(message: &Message) -> Vec<u8> {
    let mut bytes =
        postcard::to_extend(message, vec![MESSAGE; PREFIX_BYTES]).expect("it serializes");
    let len = (bytes.len() - PREFIX_BYTES) as u32;
    bytes[1..PREFIX_BYTES].copy_from_slice(&len.to_le_bytes());
    bytes
}

pub async fn read(from: &mut (impl AsyncRead + Unpin), pool: &Arc<Pool>) -> io::Result<Incoming> {
    let (kind, len) = (from.read_u8().await?, from.read_u32_le().await? as usize);
    match kind {
        _ if len > PAYLOAD_LIMIT_BYTES => Err(ErrorKind::InvalidData.into()),
        PING if len == 0 => Ok(Incoming::Ping),
        MESSAGE => {
            let mut bytes = vec![0; len];
            from.read_exact(&mut bytes).await?;
            postcard::from_bytes(&bytes).map(Incoming::Message).map_err(io::Error::other)
        }
        _ if kind & !(GATHER | REFUSED) == CHUNK => {
            let label = Label {
                ring: RingId {
                    number: from.read_u32_le().await?,
                    nonce: from.read_u32_le().await?,
                },
                turn: from.read_u64_le().await?,
                chunk: from.read_u32_le().await? as usize,
                pass: if kind & GATHER == 0 { Pass::Reduce } else { Pass::Gather },
                refused: kind & REFUSED != 0,
            };
            let mut frame = pool.frame(label, len);
            from.read_exact(frame.payload_mut()).await?;
            Ok(Incoming::Chunk(frame))
        }
        _ => Err(ErrorKind::InvalidData.into()),
    }
}
