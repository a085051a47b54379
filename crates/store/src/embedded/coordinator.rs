//! The embedded coordinator: a table, behind an authenticated listener.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ringsum_secure::{BindError, Listener, Secret, Stream, read_value, write_value};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use super::disk::{Disk, Identity, SEALS, break_other_seals, warn};
use super::{MESSAGE_LIMIT_BYTES, Request};
use crate::{Entry, INIT_KEY, Serial, Write, new_version};

/// Clients close idle connections much sooner. This clears up after those whose host has vanished.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);

/// A store in one process. If it comes back without its data, the members fill it again.
pub struct Coordinator {
    listener: Listener,
    table: Table,
    identity: Identity,
}

impl Coordinator {
    /// Starts to listen. Must be called inside a Tokio runtime.
    pub fn bind(address: SocketAddr, secret: &Secret) -> Result<Self, BindError> {
        std::sync::LazyLock::force(&SEALS); // Only the caller's thread may read the environment.
        let mut entries = HashMap::new();
        // No run can have begun at a port that is yet to be drawn, and one on loopback shows itself.
        if address.port() == 0 || address.ip().is_loopback() {
            let (version, serial) = (new_version(), Serial::default());
            entries.insert(
                INIT_KEY.to_owned(),
                Arc::new(Entry { version, serial, value: Some(Vec::new()) }),
            );
        }
        let table =
            Table { entries, missing_version: new_version(), started: Instant::now(), disk: None };
        let listener = Listener::bind(address, secret)?;
        let identity = secret.sign(format!("seal {}", listener.local_address().port()).as_bytes());
        Ok(Self { listener, table, identity })
    }

    /// Takes up the table that `folder` holds, and answers no write before it is synced there.
    pub fn keep_in(mut self, folder: &Path) -> io::Result<Self> {
        if let Some((disk, entries)) = Disk::open(folder, self.identity)? {
            self.table.entries.extend(entries.into_iter().map(|(key, it)| (key, Arc::new(it))));
            self.table.disk = Some(disk);
        }
        Ok(self)
    }

    /// The address that it listens on, with the port that the kernel chose.
    pub fn local_address(&self) -> SocketAddr {
        self.listener.local_address()
    }

    /// Answers clients until this future is dropped, which closes every connection.
    pub async fn serve(mut self) {
        break_other_seals(self.identity, self.table.disk.as_ref());
        let table = Arc::new(Mutex::new(self.table));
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

async fn answer(stream: &mut Stream, table: &Arc<Mutex<Table>>) -> io::Result<()> {
    match read_value(stream, MESSAGE_LIMIT_BYTES).await? {
        Request::Read { key } => {
            let entry = table.lock().read(&key);
            write_value(stream, &entry).await
        }
        Request::Write(write) => {
            let table = table.clone();
            let written = spawn_blocking(move || table.lock().write(write)).await?;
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
    disk: Option<Disk>,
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
            if let Some(Err(error)) = self.disk.as_mut().map(|disk| disk.put(&key, &entry)) {
                warn(format_args!(
                    "the coordinator goes on without its disk, which failed: {error}"
                ));
                self.disk = None;
            }
            self.entries.insert(key, Arc::new(entry));
        }
        over == held.version
    }
}
