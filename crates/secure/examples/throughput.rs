//! What bare TCP and TLS carry over loopback, with a thread for each end of each connection.
//!
//!     cargo run --release -p ringsum-secure --example throughput

use std::io;
use std::time::Instant;

use ringsum_secure::{Listener, Secret, connect};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::JoinSet;

const PIECE_BYTES: usize = 64 << 10;
const PIECES: usize = 20_000;

fn carry<S>((mut near, mut far): (S, S), tasks: &mut JoinSet<io::Result<()>>)
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
{
    let (sent, mut received) = (vec![1; PIECE_BYTES], vec![0; PIECE_BYTES]);
    tasks.spawn(async move {
        for _ in 0..PIECES {
            near.write_all(&sent).await?;
        }
        near.flush().await
    });
    tasks.spawn(async move {
        for _ in 0..PIECES {
            far.read_exact(&mut received).await?;
        }
        Ok(())
    });
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let secret = Secret::new(Some("only for loopback"));
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &secret)?;
    for (kind, connections) in [("TCP", 1), ("TLS", 1), ("TLS", 2), ("TLS", 4)] {
        let (mut tasks, began) = (JoinSet::new(), Instant::now());
        for _ in 0..connections {
            if kind == "TLS" {
                let dialling = connect(listener.local_address(), &secret);
                let (near, far) = tokio::join!(dialling, listener.accept());
                carry((near?, far), &mut tasks);
            } else {
                let bare = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
                let near = tokio::net::TcpStream::connect(bare.local_addr()?).await?;
                carry((near, bare.accept().await?.0), &mut tasks);
            }
        }
        tasks.join_all().await.into_iter().collect::<io::Result<()>>()?;
        let bits = 8 * connections * PIECES * PIECE_BYTES;
        let gbits = bits as f64 / began.elapsed().as_secs_f64() / 1e9;
        println!("{kind}, {connections} at once: {gbits:.1} Gbit/s");
    }
    Ok(())
}
