//! Whole values on a stream: a 32-bit length, then the value in postcard's encoding.

use std::io::{self, ErrorKind};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const PREFIX_LEN: usize = size_of::<u32>();

/// Writes a value and flushes it. If this is cancelled, the stream must be dropped.
pub async fn write_value<T: Serialize>(
    stream: &mut (impl AsyncWrite + Unpin),
    value: &T,
) -> io::Result<()> {
    // One buffer, so that a small value is one TLS record and one packet.
    let mut frame = postcard::to_extend(value, vec![0; PREFIX_LEN]).map_err(invalid)?;
    let len = u32::try_from(frame.len() - PREFIX_LEN).map_err(invalid)?;
    frame[..PREFIX_LEN].copy_from_slice(&len.to_le_bytes());
    stream.write_all(&frame).await?;
    stream.flush().await
}

/// Reads a value of at most `limit_bytes`. If this is cancelled, the stream must be dropped.
///
/// Memory grows as bytes arrive, and never on the word of the length alone.
pub async fn read_value<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    limit_bytes: usize,
) -> io::Result<T> {
    let len = stream.read_u32_le().await? as usize;
    if len > limit_bytes {
        return Err(invalid(format!(
            "a message of {len} bytes exceeds the limit of {limit_bytes}"
        )));
    }
    let mut bytes = Vec::new();
    if stream.take(len as u64).read_to_end(&mut bytes).await? < len {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    match postcard::take_from_bytes(&bytes).map_err(invalid)? {
        (value, []) => Ok(value),
        _ => Err(invalid("a message has bytes left over")),
    }
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}
