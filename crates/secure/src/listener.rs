//! The accepting end: runs many handshakes at once, and lets no stranger crowd out a real peer.
//!
//! Each handshake holds a descriptor, so their number is bounded. When all places are taken, new
//! connections wait in the kernel's backlog while the listener hangs up on whoever has outstayed
//! their grace. A stranger's is so short that even a full backlog of idlers passes in a moment.
//! A peer earns more with a ticket in its hello. Anyone may overhear that, so each counts only once.

use std::collections::{HashMap, HashSet};
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use rustls::server::Acceptor;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, Id, JoinError, JoinSet};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;

use crate::{SHORTEST_SECRET, Secret, Stream, WELCOME, between_forks, close_on_fork};

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
const MOST_HANDSHAKES: u64 = 512;
/// How long a handshake may last when there is room.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long it may last when there is none, once the caller has shown a fresh ticket.
const PEER_GRACE: Duration = Duration::from_secs(1);
/// The same, until then.
pub(crate) const STRANGER_GRACE: Duration = Duration::from_millis(20);
/// At least so many spent tickets are remembered, and at most twice as many.
const TICKETS_KEPT: usize = 100_000;

/// Why [`Listener::bind`] failed.
#[derive(Debug, thiserror::Error)]
pub enum BindError {
    /// Anyone who reached the port could have guessed the secret, and joined the job.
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
    /// Its key is shown to strangers. Ours would let them test guesses at the secret offline.
    decoy: Secret,
    capacity: usize,
    tasks: JoinSet<Option<Stream>>,
    handshakes: HashMap<Id, Handshake>,
    spent: Arc<Mutex<SpentTickets>>,
}

#[derive(Debug, Default)]
struct SpentTickets {
    newer: HashSet<u64>,
    older: HashSet<u64>,
}

impl SpentTickets {
    /// Returns whether it was fresh.
    fn spend(&mut self, ticket: u64) -> bool {
        if self.newer.len() >= TICKETS_KEPT {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(ticket) && !self.older.contains(&ticket)
    }
}

#[derive(Debug)]
struct Handshake {
    task: AbortHandle,
    started: Instant,
    has_ticket: Arc<AtomicBool>,
}

impl Listener {
    /// Starts to listen. Must be called inside a Tokio runtime.
    pub fn bind(address: SocketAddr, secret: &Secret) -> Result<Self, BindError> {
        if !secret.suffices_for(address.ip()) {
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
            decoy: Secret::new(None),
            capacity: (descriptors / 4).clamp(1, MOST_HANDSHAKES) as usize,
            tasks: JoinSet::new(),
            handshakes: HashMap::new(),
            spent: Arc::default(),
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
                accepted = accept(&self.socket), if !crowded => match accepted {
                    Ok(socket) => self.start(socket),
                    // The usual cause. For any other, a pause is as good an answer.
                    Err(_) => out_of_descriptors = true,
                },
            }
        }
    }

    fn start(&mut self, socket: TcpStream) {
        let has_ticket = Arc::new(AtomicBool::new(false));
        let handshake = handshake(
            socket,
            [self.secret.clone(), self.decoy.clone()],
            self.spent.clone(),
            has_ticket.clone(),
        );
        let task =
            self.tasks.spawn(async { timeout(HANDSHAKE_TIMEOUT, handshake).await.ok()?.ok() });
        self.handshakes.insert(task.id(), Handshake { task, started: Instant::now(), has_ticket });
    }

    fn finish(&mut self, ended: Result<(Id, Option<Stream>), JoinError>) -> Option<Stream> {
        let (id, stream) = ended.unwrap_or_else(|aborted| (aborted.id(), None));
        self.handshakes.remove(&id);
        stream
    }

    fn make_room(&self) {
        for Handshake { task, started, has_ticket } in self.handshakes.values() {
            let grace =
                if has_ticket.load(Ordering::Relaxed) { PEER_GRACE } else { STRANGER_GRACE };
            if started.elapsed() >= grace {
                task.abort();
            }
        }
    }
}

async fn accept(listener: &TcpListener) -> io::Result<TcpStream> {
    let mark = |(socket, _)| {
        close_on_fork(&socket);
        socket
    };
    poll_fn(|context| between_forks(|| listener.poll_accept(context).map_ok(mark))).await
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
    [secret, decoy]: [Secret; 2],
    spent: Arc<Mutex<SpentTickets>>,
    has_ticket: Arc<AtomicBool>,
) -> io::Result<Stream> {
    crate::tcp::tune(&socket)?;
    let hello = LazyConfigAcceptor::new(Acceptor::default(), crate::buffered(socket)).await?;
    let config = match hello.client_hello().server_name().and_then(|n| secret.ticket_in(n)) {
        Some(ticket) => {
            let is_fresh = spent.lock().unwrap_or_else(PoisonError::into_inner).spend(ticket);
            has_ticket.store(is_fresh, Ordering::Relaxed);
            &secret.0.server
        }
        None => &decoy.0.server,
    };
    // Records that came with the hello, as a replay's do, would otherwise wait for the next read.
    let mut buffered = Ok(());
    let rest = hello.into_stream_with(config.clone(), |connection| {
        buffered = connection.process_new_packets().map(drop);
    });
    buffered.map_err(io::Error::other)?;
    let mut stream = rest.await?;
    stream.write_u8(WELCOME).await?;
    stream.flush().await?;
    Ok(crate::widened(stream.into()))
}

#[cfg(test)]
mod tests {
    use rustls::ClientConnection;
    use tokio::io::AsyncReadExt;

    use super::*;

    /// Whether this hello earns its caller a peer's grace.
    async fn earns_grace(listener: &mut Listener, hello: &[u8]) -> bool {
        let mut caller = TcpStream::connect(listener.local_address()).await.unwrap();
        caller.write_all(hello).await.unwrap();
        let (socket, _) = listener.socket.accept().await.unwrap();
        listener.start(socket);
        caller.read_u8().await.expect("the listener answers any hello");
        let (_, handshake) = listener.handshakes.drain().next().unwrap();
        handshake.has_ticket.load(Ordering::Relaxed)
    }

    fn hello(secret: &Secret) -> Vec<u8> {
        let (name, mut bytes) = (secret.name_for(crate::random()).into(), Vec::new());
        let mut client = ClientConnection::new(secret.0.client.clone(), name).unwrap();
        client.write_tls(&mut bytes).unwrap();
        bytes
    }

    /// A caller that knows the key stands in for one that would test its guesses against it.
    #[tokio::test]
    async fn a_caller_without_a_ticket_is_not_shown_the_key_of_the_secret() {
        let secret = Secret::new(Some("a secret that can be guessed"));
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &secret).unwrap();
        let address = listener.local_address();
        tokio::spawn(async move { listener.accept().await });
        for (tickets, is_shown) in [(Secret::new(None), false), (secret.clone(), true)] {
            let socket = TcpStream::connect(address).await.unwrap();
            let caller = tokio_rustls::TlsConnector::from(secret.0.client.clone());
            assert_eq!(caller.connect(tickets.name_for(1).into(), socket).await.is_ok(), is_shown);
        }
    }

    #[tokio::test]
    async fn an_overheard_hello_earns_nothing() {
        let secret = Secret::new(None);
        let listener = &mut Listener::bind(([127, 0, 0, 1], 0).into(), &secret).unwrap();
        let overheard = hello(&secret);
        assert!(earns_grace(listener, &overheard).await);
        assert!(!earns_grace(listener, &overheard).await);
        assert!(!earns_grace(listener, &hello(&Secret::new(None))).await);
        assert!(earns_grace(listener, &hello(&secret)).await);
    }
}
