//! The accepting end: runs many handshakes at once, and lets no stranger crowd out a real peer.
//!
//! Each handshake holds a descriptor, so their number is bounded. When all places are taken, new
//! connections wait in the kernel's backlog while the listener hangs up on whoever has outstayed
//! their grace. A stranger's is so short that even a full backlog of idlers passes in a moment.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use rustls::server::Acceptor;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, Id, JoinError, JoinSet};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;

use crate::{SHORTEST_SECRET, Secret, Stream, WELCOME, close_on_fork};

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
const MOST_HANDSHAKES: u64 = 512;
/// How long a handshake may last when there is room.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long it may last when there is none, once the caller has shown the job's server name.
const PEER_GRACE: Duration = Duration::from_secs(1);
/// The same, until then.
const STRANGER_GRACE: Duration = Duration::from_millis(20);

/// Why [`Listener::bind`] failed.
#[derive(Debug, thiserror::Error)]
pub enum BindError {
    /// Anyone who reached the port could have guessed the secret offline, and joined the job.
    #[error(
        "refusing to listen on {0} without a secret of at least {SHORTEST_SECRET} characters: set \
         RINGSUM_SECRET=$(openssl rand -hex 32) for the whole job, or use 127.0.0.1"
    )]
    WeakSecret(SocketAddr),
    /// The operating system refused.
    #[error("cannot listen on {0}: {1}")]
    Io(SocketAddr, io::Error),
}

/// A listening socket that yields only authenticated connections.
#[derive(Debug)]
pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    secret: Secret,
    capacity: usize,
    tasks: JoinSet<Option<Stream>>,
    handshakes: HashMap<Id, Handshake>,
}

#[derive(Debug)]
struct Handshake {
    task: AbortHandle,
    started: Instant,
    knows_name: Arc<AtomicBool>,
}

impl Listener {
    /// Starts to listen. Must be called inside a Tokio runtime.
    pub fn bind(address: SocketAddr, secret: &Secret) -> Result<Self, BindError> {
        if secret.is_weak() && !address.ip().to_canonical().is_loopback() {
            return Err(BindError::WeakSecret(address));
        }
        let failed = |error| BindError::Io(address, error);
        let socket = listen(address).map_err(failed)?;
        // Strangers must leave most descriptors to the rest of the process.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Ok(Self {
            address: socket.local_addr().map_err(failed)?,
            socket,
            secret: secret.clone(),
            capacity: (descriptors / 4).clamp(1, MOST_HANDSHAKES) as usize,
            tasks: JoinSet::new(),
            handshakes: HashMap::new(),
        })
    }

    /// The address that it listens on, with the port that the kernel chose.
    pub fn local_address(&self) -> SocketAddr {
        self.address
    }

    /// Waits for the next authenticated connection. Cancelling this loses none.
    pub async fn accept(&mut self) -> Stream {
        let mut out_of_descriptors = false;
        loop {
            let crowded = out_of_descriptors || self.tasks.len() >= self.capacity;
            tokio::select! {
                biased;
                Some(ended) = self.tasks.join_next_with_id() => {
                    out_of_descriptors = false;
                    if let Some(stream) = self.finish(ended) {
                        return stream;
                    }
                }
                () = sleep(STRANGER_GRACE), if crowded => {
                    out_of_descriptors = false;
                    self.make_room();
                }
                accepted = self.socket.accept(), if !crowded => match accepted {
                    Ok((socket, _)) => self.start(socket),
                    // The usual cause. For any other, a pause is as good an answer.
                    Err(_) => out_of_descriptors = true,
                },
            }
        }
    }

    fn start(&mut self, socket: TcpStream) {
        close_on_fork(&socket);
        let knows_name = Arc::new(AtomicBool::new(false));
        let handshake = handshake(socket, self.secret.clone(), knows_name.clone());
        let task =
            self.tasks.spawn(async { timeout(HANDSHAKE_TIMEOUT, handshake).await.ok()?.ok() });
        self.handshakes.insert(task.id(), Handshake { task, started: Instant::now(), knows_name });
    }

    fn finish(&mut self, ended: Result<(Id, Option<Stream>), JoinError>) -> Option<Stream> {
        let (id, stream) = ended.unwrap_or_else(|aborted| (aborted.id(), None));
        self.handshakes.remove(&id);
        stream
    }

    fn make_room(&self) {
        for Handshake { task, started, knows_name } in self.handshakes.values() {
            let grace =
                if knows_name.load(Ordering::Relaxed) { PEER_GRACE } else { STRANGER_GRACE };
            if started.elapsed() >= grace {
                task.abort();
            }
        }
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = crate::new_socket(address)?;
    // A restarted process must get its port back while the old one's connections linger.
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn handshake(
    socket: TcpStream,
    secret: Secret,
    knows_name: Arc<AtomicBool>,
) -> io::Result<Stream> {
    crate::tcp::tune(&socket)?;
    let hello = LazyConfigAcceptor::new(Acceptor::default(), crate::buffered(socket)).await?;
    let name_matches = hello.client_hello().server_name() == Some(secret.0.name.as_ref());
    knows_name.store(name_matches, Ordering::Relaxed);
    // Records that came with the hello, as a replay's do, would otherwise wait for the next read.
    let mut buffered = Ok(());
    let rest = hello.into_stream_with(secret.0.server.clone(), |connection| {
        buffered = connection.process_new_packets().map(drop);
    });
    buffered.map_err(io::Error::other)?;
    let mut stream = rest.await?;
    stream.write_u8(WELCOME).await?;
    stream.flush().await?;
    Ok(stream.into())
}
