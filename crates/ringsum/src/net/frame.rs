//! What a link carries: chunks, protocol messages and heartbeats, each as a header and a payload.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use ringsum_protocol::{Frame, LABEL_BYTES, Label, Message, NOTES_BYTES, Pool};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::backend::MOST_ROWS_BYTES;

/// Far above the largest chunk or view, with the notes and rows that a chunk may carry.
/// A chunk has at most three of the codec's largest blocks, which take 4 MiB each in a flush.
const PAYLOAD_LIMIT_BYTES: usize = (16 << 20) + NOTES_BYTES + MOST_ROWS_BYTES;
/// The most that one TLS record holds.
pub const RECORD_BYTES: usize = 16 << 10;
/// Every frame starts with its kind, and its payload's length.
const PREFIX_BYTES: usize = 5;

const PING: u8 = 0;
const MESSAGE: u8 = 1;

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
        _ if Label::is_kind(kind) => {
            let mut label = [0; LABEL_BYTES];
            from.read_exact(&mut label).await?;
            let mut frame = pool.frame(Label::parse(kind, label), len);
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

    #[tokio::test]
    async fn a_long_chunk_shows_that_its_sender_lives_before_all_of_it_has_come() {
        let (pool, signs) = (Arc::new(Pool::new(0)), std::cell::Cell::new(0));
        let frame = pool.frame(Label::parse(4, [0; LABEL_BYTES]), 20 * RECORD_BYTES);
        let mut half = &frame.wire()[..10 * RECORD_BYTES];
        assert!(read(&mut half, &pool, || signs.set(signs.get() + 1)).await.is_err());
        assert_eq!(signs.get(), 10);
    }
}
