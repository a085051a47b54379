//! What a link carries: chunks, protocol messages and heartbeats, each as a header and a payload.
//!
//! The connection vouches for the job and the sender, so a frame names neither, and a result can be
//! passed on as the very bytes that it came in.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use ringsum_protocol::{Message, RingId};
use tokio::io::{AsyncRead, AsyncReadExt};

/// Far above the largest chunk or view.
const PAYLOAD_LIMIT_BYTES: usize = 8 << 20;
/// The most that one TLS record holds.
pub const RECORD_BYTES: usize = 16 << 10;
/// Every frame starts with its kind, and its payload's length.
const PREFIX_BYTES: usize = 5;
/// A chunk's goes on with its ring, round, number and restarts.
const HEADER_BYTES: usize = PREFIX_BYTES + 22;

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
    pub round: u64,
    pub restarts: u16,
    pub chunk: usize,
    pub pass: Pass,
    /// The payload is a refusal, and not values.
    pub refused: bool,
}

/// One chunk's message or result, ready for the wire. Its clones share its bytes.
#[derive(Clone)]
pub struct Frame {
    pub label: Label,
    buffer: Arc<[u8]>,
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
        &mut self.wire_mut()[HEADER_BYTES..]
    }

    fn wire_mut(&mut self) -> &mut [u8] {
        &mut Arc::get_mut(&mut self.buffer).expect("it is written before it is cloned")[..self.len]
    }

    /// The memory that it holds.
    pub fn footprint(&self) -> usize {
        self.buffer.len()
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        // Clones let go under the lock, so exactly one of them finds that it is the last.
        let mut free = self.pool.free.lock();
        let buffer = std::mem::take(&mut self.buffer);
        if Arc::strong_count(&buffer) == 1 && free.bytes < self.pool.limit_bytes {
            free.bytes += buffer.len();
            free.by_size.entry(buffer.len()).or_default().push(buffer);
        }
    }
}

/// Frames' buffers by size, used again from step to step so that a steady step faults in no page.
pub struct Pool {
    free: Mutex<Free>,
    /// A peer chooses the sizes of the frames that it sends, and so could fill any pool.
    limit_bytes: usize,
}

#[derive(Default)]
struct Free {
    by_size: HashMap<usize, Vec<Arc<[u8]>>>,
    bytes: usize,
}

impl Free {
    fn take(&mut self, size: usize) -> Option<Arc<[u8]>> {
        self.by_size.get_mut(&size)?.pop().inspect(|_| self.bytes -= size)
    }
}

impl Pool {
    pub fn new(limit_bytes: usize) -> Self {
        Self { free: Mutex::default(), limit_bytes }
    }

    /// A frame whose payload is yet to be written.
    pub fn frame(self: &Arc<Self>, label: Label, payload_bytes: usize) -> Frame {
        let len = HEADER_BYTES + payload_bytes;
        let size = len.next_multiple_of(512);
        let reused = self.free.lock().take(size);
        let buffer = reused.unwrap_or_else(|| std::iter::repeat_n(0, size).collect());
        let mut frame = Frame { label, buffer, len, pool: self.clone() };

        let header = frame.wire_mut();
        let gather = if label.pass == Pass::Gather { GATHER } else { 0 };
        header[0] = CHUNK | gather | if label.refused { REFUSED } else { 0 };
        header[1..5].copy_from_slice(&(payload_bytes as u32).to_le_bytes());
        header[5..9].copy_from_slice(&label.ring.number.to_le_bytes());
        header[9..13].copy_from_slice(&label.ring.nonce.to_le_bytes());
        header[13..21].copy_from_slice(&label.round.to_le_bytes());
        header[21..25].copy_from_slice(&(label.chunk as u32).to_le_bytes());
        header[25..27].copy_from_slice(&label.restarts.to_le_bytes());
        frame
    }

    /// Lets go of the free buffers, since a new ring's chunks have other sizes.
    pub fn clear(&self) {
        *self.free.lock() = Free::default();
    }
}

#[expect(clippy::large_enum_variant, reason = "it is returned, and never stored")]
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

/// Calls `on_progress` as a chunk comes in, since a flush's can take seconds on a slow link.
pub async fn read(
    from: &mut (impl AsyncRead + Unpin),
    pool: &Arc<Pool>,
    on_progress: impl Fn(),
) -> io::Result<Incoming> {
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
                round: from.read_u64_le().await?,
                chunk: from.read_u32_le().await? as usize,
                restarts: from.read_u16_le().await?,
                pass: if kind & GATHER == 0 { Pass::Reduce } else { Pass::Gather },
                refused: kind & REFUSED != 0,
            };
            let mut frame = pool.frame(label, len);
            for piece in frame.payload_mut().chunks_mut(RECORD_BYTES) {
                on_progress();
                from.read_exact(piece).await?;
            }
            Ok(Incoming::Chunk(frame))
        }
        _ => Err(ErrorKind::InvalidData.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LABEL: Label = Label {
        ring: RingId { number: 0, nonce: 0 },
        round: 0,
        restarts: 0,
        chunk: 0,
        pass: Pass::Gather,
        refused: false,
    };

    #[test]
    fn a_buffer_is_used_again_only_once_its_last_clone_has_gone() {
        let pool = Arc::new(Pool::new(usize::MAX));
        let first = pool.frame(LABEL, 100);
        let (clone, address) = (first.clone(), first.wire().as_ptr());
        drop(first);
        let other = pool.frame(LABEL, 100);
        assert_ne!(other.wire().as_ptr(), address);
        drop(clone);
        assert_eq!(pool.free.lock().bytes, other.footprint());
        assert_eq!(pool.frame(LABEL, 100).wire().as_ptr(), address);
    }

    #[tokio::test]
    async fn a_long_chunk_shows_that_its_sender_lives_before_all_of_it_has_come() {
        let (pool, signs) = (Arc::new(Pool::new(0)), std::cell::Cell::new(0));
        let frame = pool.frame(LABEL, 20 * RECORD_BYTES);
        let mut half = &frame.wire()[..10 * RECORD_BYTES];
        assert!(read(&mut half, &pool, || signs.set(signs.get() + 1)).await.is_err());
        assert_eq!(signs.get(), 10);
    }

    #[test]
    fn frames_of_ever_new_sizes_do_not_grow_the_pool_without_bound() {
        let pool = Arc::new(Pool::new(1 << 20));
        (0..200).for_each(|kibibytes| drop(pool.frame(LABEL, kibibytes << 10)));
        let held: usize = pool.free.lock().by_size.values().flatten().map(|b| b.len()).sum();
        assert!((1 << 20..2 << 20).contains(&held));
    }
}
