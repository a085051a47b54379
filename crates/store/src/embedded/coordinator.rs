//! The embedded coordinator: a table in memory, behind an authenticated listener.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ringsum_secure::{BindError, Listener, Secret, Stream, read_value, write_value};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::{MESSAGE_LIMIT_BYTES, Request};
use crate::{Entry, Serial, Write, new_version};

/// Clients close idle connections much sooner. This clears up after those whose host has vanished.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);

/// A store in one process. It keeps nothing on disk: after a restart, the members fill it again.
pub struct Coordinator {
    listener: Listener,
}

impl Coordinator {
    /// Starts to listen. Must be called inside a Tokio runtime.
    pub fn bind(address: SocketAddr, secret: &Secret) -> Result<Self, BindError> {
        Ok(Self { listener: Listener::bind(address, secret)? })
    }

    /// The address that it listens on, with the port that the kernel chose.
    pub fn local_address(&self) -> SocketAddr {
        self.listener.local_address()
    }

    /// Answers clients until this future is dropped, which closes every connection.
    pub async fn serve(mut self) {
        let table = Table {
            entries: HashMap::new(),
            missing_version: new_version(),
            started: Instant::now(),
        };
        let table = Arc::new(Mutex::new(table));
        let mut clients = JoinSet::new();
        loop {
            tokio::select! {
                stream = self.listener.accept() => drop(clients.spawn(serve(stream, table.clone()))),
                Some(_) = clients.join_next() => {}
            }
        }
    }
}

async fn serve(mut stream: Stream, table: Arc<Mutex<Table>>) {
    while let Ok(Ok(())) = timeout(SILENCE_LIMIT, answer(&mut stream, &table)).await {}
}

async fn answer(stream: &mut Stream, table: &Mutex<Table>) -> io::Result<()> {
    match read_value(stream, MESSAGE_LIMIT_BYTES).await? {
        Request::Read { key } => {
            let entry = table.lock().read(&key);
            write_value(stream, &entry).await
        }
        Request::Write(write) => {
            let written = table.lock().write(write);
            write_value(stream, &written).await
        }
        Request::Age { key, version } => {
            let age = table.lock().age_at(&key, version);
            write_value(stream, &age).await
        }
    }
}

struct Table {
    entries: HashMap<String, Arc<Entry>>,
    /// Differs from run to run, so that "missing" in an earlier run is no ground for a swap.
    missing_version: u64,
    started: Instant,
}

impl Table {
    fn read(&self, key: &str) -> Arc<Entry> {
        let missing = || {
            Arc::new(Entry {
                version: self.missing_version,
                serial: Serial::default(),
                value: None,
            })
        };
        self.entries.get(key).cloned().unwrap_or_else(missing)
    }

    fn age_at(&self, key: &str, version: u64) -> Option<Duration> {
        (self.read(key).version == version).then(|| self.started.elapsed())
    }

    fn write(&mut self, Write { key, over, version, value }: Write) -> bool {
        let held = self.read(&key);
        if over == held.version {
            let entry = Entry { version, serial: held.serial.next(), value: Some(value) };
            self.entries.insert(key, Arc::new(entry));
        }
        over == held.version
    }
}
