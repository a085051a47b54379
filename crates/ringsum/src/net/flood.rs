//! A connection that both ends fill with zeros, to see how much a link can carry.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ringsum_secure::{Stream, socket_of};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const PIECE_BYTES: usize = 16 << 10;

/// Goes on until either end hangs up. Adds what passes to the two counters.
pub async fn flood(stream: Stream, sent: &AtomicU64, received: &AtomicU64) -> io::Result<()> {
    let socket = SockRef::from(socket_of(&stream));
    // The kernel is to hold little that is unsent, and to throw that away when we hang up.
    _ = socket.set_tcp_notsent_lowat(PIECE_BYTES as u32);
    _ = socket.set_linger(Some(Duration::ZERO));

    let (mut reader, mut writer) = tokio::io::split(stream);
    let write = async {
        loop {
            writer.write_all(&[0; PIECE_BYTES]).await?;
            writer.flush().await?;
            sent.fetch_add(PIECE_BYTES as u64, Relaxed);
        }
    };
    let read = async {
        let mut piece = vec![0; PIECE_BYTES];
        loop {
            reader.read_exact(&mut piece).await?;
            received.fetch_add(PIECE_BYTES as u64, Relaxed);
        }
    };
    tokio::select! { ended = write => ended, ended = read => ended }
}
