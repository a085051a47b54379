//! A listener that echoes, and a real peer to try it with.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use ringsum_secure::{Listener, Secret, connect, read_value, write_value};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::time::timeout;

/// Shorter than the listener's timeout on a handshake, so that waiting for idlers to expire fails.
pub const STARVED: Duration = Duration::from_secs(20);

pub fn secret() -> Secret {
    Secret::new(Some("correct horse battery staple"))
}

/// Sets the soft limit on descriptors, or with `None` raises it as far as it goes.
pub fn limit_descriptors(limit: Option<u64>) {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: limit.or(maximum), maximum }).unwrap();
}

pub struct Echo {
    pub address: SocketAddr,
    accepted: Arc<AtomicUsize>,
}

impl Echo {
    pub fn start() -> Self {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &secret()).unwrap();
        let echo = Self { address: listener.local_address(), accepted: Arc::default() };
        let accepted = echo.accepted.clone();
        tokio::spawn(async move {
            loop {
                let mut stream = listener.accept().await;
                accepted.fetch_add(1, Ordering::SeqCst);
                tokio::spawn(async move {
                    while let Ok(text) = read_value::<String>(&mut stream, 1 << 20).await {
                        write_value(&mut stream, &text).await.ok();
                    }
                });
            }
        });
        echo
    }

    /// Checks that a real peer is served, and that nobody else is let in meanwhile.
    pub async fn serves_only_a_real_peer(&self) {
        let before = self.accepted();
        timeout(STARVED, round_trip(self.address)).await.expect("a real peer was starved");
        assert_eq!(self.accepted(), before + 1);
    }

    pub fn accepted(&self) -> usize {
        self.accepted.load(Ordering::SeqCst)
    }
}

pub async fn round_trip(address: SocketAddr) {
    let mut stream = connect(address, &secret()).await.unwrap();
    write_value(&mut stream, &"a gradient").await.unwrap();
    assert_eq!(read_value::<String>(&mut stream, 100).await.unwrap(), "a gradient");
}
