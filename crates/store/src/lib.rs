//! Where a job's ring is recorded: a few keys, with linearizable reads and compare-and-swap.
//!
//! A [`Store`] is a client of the embedded [`Coordinator`], or of etcd. It connects only when it is
//! used and lets go soon after, since a healthy job has no need of it. A [`Guarded`] key also tells
//! whether the store may have come back old.

mod embedded;
mod etcd;
mod failover;
mod guarded;
mod pool;
mod url;

use std::net::IpAddr;
use std::time::Duration;

use ringsum_secure::{Secret, random};
use serde::{Deserialize, Serialize};

pub use embedded::Coordinator;
pub use etcd::{EtcdAccess, Usage};
pub use guarded::{Guarded, Reading};
use url::{Scheme, Url};
pub use url::{is_another_live_store, route_to};

/// The largest value. By default etcd takes requests of up to 1.5 MiB, keys included.
pub const VALUE_LIMIT_BYTES: usize = 1400 << 10;
/// Holds any value once someone has said that the store hides no run. All secrets share it.
const INIT_KEY: &str = "ringsum/init";
const CALL_TIMEOUT: Duration = Duration::from_secs(4);

/// What a key holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Names the write that left this value, for [`Store::swap`]. Versions have no order. A store
    /// that has lost its data does not use them again, except that etcd gives a missing key 0.
    pub version: u64,
    /// The store's own count, which tells a value from a copy of it that was written later.
    pub serial: Serial,
    /// `None` if the key is missing.
    #[serde(with = "serde_bytes")]
    pub value: Option<Vec<u8>>,
}

/// What a key holds, whoever wrote it.
#[derive(Clone, Debug)]
pub enum Found {
    /// A holder of our secret wrote it, or it is missing.
    Ours(Entry),
    /// It is of another secret, or forged. Only etcd can hold such a value.
    Unverified(Entry),
}

impl Found {
    /// What it says, which may be a lie.
    pub fn unchecked(self) -> Entry {
        let (Self::Ours(entry) | Self::Unverified(entry)) = self;
        entry
    }

    /// What is not ours is taken for missing, and a swap replaces it.
    pub fn or_missing(self) -> Entry {
        match self {
            Self::Ours(entry) => entry,
            Self::Unverified(entry) => Entry { value: None, ..entry },
        }
    }
}

/// Which write of which life of a key left a value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serial {
    cluster: u64,
    /// Differs each time that the key is deleted and made again.
    created: u64,
    writes: u64,
}

impl Serial {
    fn next(self) -> Self {
        Self { writes: self.writes.wrapping_add(1), ..self }
    }
}

/// Why a call to the store failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// The store's URL makes no sense.
    #[error("{0}")]
    BadUrl(String),
    /// No answer came. A write may have taken effect, or may yet.
    #[error("{0}")]
    Unreachable(String),
    /// A wrong secret, password or certificate, or a value too large: retrying is useless.
    #[error("{0}")]
    Denied(String),
}

impl StoreError {
    /// The value of `key` is authentic, but makes no sense to us.
    pub fn foreign(key: &str) -> Self {
        Self::Denied(format!(
            "{key} was written by another version of ringsum; choose another job name"
        ))
    }
}

/// A client of the store. Every call ends within about four seconds.
pub struct Store {
    url: Url,
    client: Client,
}

enum Client {
    Embedded(embedded::Client),
    Etcd(etcd::Client),
}

impl Store {
    /// Opens `ringsum://host:port`, `etcd://a:2379,b:2379` or, with TLS, `etcds://a:2379,b:2379`,
    /// without connecting yet. Credentials for etcd come from [`EtcdAccess::from_env`].
    pub fn open(url: &str, secret: &Secret) -> Result<Self, StoreError> {
        Self::open_with(url, secret, &EtcdAccess::from_env())
    }

    /// Like [`Store::open`], with the given credentials for etcd.
    pub fn open_with(url: &str, secret: &Secret, access: &EtcdAccess) -> Result<Self, StoreError> {
        let mut url = Url::parse(url)?;
        url.is_loopback_only = secret.is_weak();
        let client = match url.scheme {
            Scheme::Embedded => Client::Embedded(embedded::Client::new(&url, secret)),
            Scheme::Etcd | Scheme::EtcdTls => {
                Client::Etcd(etcd::Client::new(&url, secret, access)?)
            }
        };
        Ok(Self { url, client })
    }

    /// Our own address on the route to the store. The store need not be up.
    pub async fn local_ip(&self) -> Result<IpAddr, StoreError> {
        self.url.local_ip().await
    }

    /// A key whose reader must know if its value may be an old one.
    pub fn guarded<'a>(&'a self, key: &'a str) -> Guarded<'a> {
        Guarded { store: self, key, void: None }
    }

    /// Reads a key, and sees every write that finished before the call.
    pub async fn read(&self, key: &str) -> Result<Entry, StoreError> {
        match self.find(key).await? {
            Found::Ours(entry) => Ok(entry),
            Found::Unverified(_) => Err(etcd::unverified(key)),
        }
    }

    /// As [`Store::read`], but a value that our secret does not verify is no error.
    pub async fn find(&self, key: &str) -> Result<Found, StoreError> {
        match &self.client {
            Client::Embedded(client) => client.read(key).await.map(Found::Ours),
            Client::Etcd(client) => client.read(key).await,
        }
    }

    /// Whether a key still has this version. It is as current as a read, and carries no value.
    pub async fn is_at(&self, key: &str, version: u64) -> Result<bool, StoreError> {
        match &self.client {
            Client::Embedded(client) => Ok(client.age_at(key, version).await?.is_some()),
            Client::Etcd(client) => client.is_at(key, version).await,
        }
    }

    /// Says that no run is going on which began on an earlier store, or on data that this has lost.
    pub async fn init(&self) -> Result<(), StoreError> {
        let entry = self.find(INIT_KEY).await?.unchecked();
        if entry.value.is_none() {
            self.swap(INIT_KEY, entry.version, &[]).await?;
        }
        Ok(())
    }

    /// How long the store has been up at least. `None` after [`init`](Self::init), and for an etcd
    /// on loopback, whose workers can see one another on their machine.
    pub async fn age_without_init(&self) -> Result<Option<Duration>, StoreError> {
        let entry = self.find(INIT_KEY).await?.unchecked();
        if entry.value.is_some() || self.is_shared() && self.local_ip().await?.is_loopback() {
            return Ok(None);
        }
        Ok(Some(self.age_at(INIT_KEY, entry.version).await.unwrap_or_default()))
    }

    /// How full etcd was when a guarded key was last read or inspected, if it said.
    pub fn usage(&self) -> Option<Usage> {
        let Client::Etcd(client) = &self.client else { return None };
        client.usage()
    }

    /// What is wrong and what to do, if etcd has served no metrics for a guarded key's checks.
    pub fn lack_of_metrics(&self) -> Option<(String, &'static str)> {
        let Client::Etcd(client) = &self.client else { return None };
        let found = "etcd serves no /metrics at its client addresses, so it is always doubted. A job \
            that loses half its workers at once must then restart whole, and nothing warns of a \
            full etcd";
        let fix = "Set RINGSUM_ETCD_METRICS_PORT to the port of etcd's --listen-client-http-urls \
            or --listen-metrics-urls. It must have the hosts of the client addresses.";
        client.lacks_metrics().then(|| (found.to_owned(), fix))
    }

    /// For how long the store has lost nothing, if it can tell. etcd cannot.
    async fn age_at(&self, key: &str, version: u64) -> Option<Duration> {
        let Client::Embedded(client) = &self.client else { return None };
        client.age_at(key, version).await.ok()?
    }

    /// Whether those who lack the secret may read what is stored, as in etcd.
    pub fn is_shared(&self) -> bool {
        matches!(self.client, Client::Etcd(_))
    }

    /// Writes a value if the key is still at `version`. In etcd it is encrypted.
    ///
    /// `Ok(false)` means that it was never written. After an error the outcome is unknown.
    pub async fn swap(&self, key: &str, version: u64, value: &[u8]) -> Result<bool, StoreError> {
        check_size(key, value)?;
        match &self.client {
            Client::Embedded(_) => self.write(key, version, value).await,
            Client::Etcd(client) => self.write(key, version, &client.encrypt(value)).await,
        }
    }

    /// The same for a value that another release or secret must read. It is only signed.
    pub async fn swap_in_clear(
        &self,
        key: &str,
        version: u64,
        value: &[u8],
    ) -> Result<bool, StoreError> {
        check_size(key, value)?;
        self.write(key, version, value).await
    }

    async fn write(&self, key: &str, version: u64, value: &[u8]) -> Result<bool, StoreError> {
        let write = Write {
            key: key.to_owned(),
            over: version,
            version: new_version(),
            value: value.into(),
        };
        let answer = match &self.client {
            Client::Embedded(client) => client.write(&write).await?,
            Client::Etcd(client) => client.write(&write).await?,
        };
        if answer.value || !answer.repeated {
            return Ok(answer.value);
        }
        // The swap was sent more than once, and may have lost to its own first copy.
        if self.find(key).await?.unchecked().version == write.version {
            return Ok(true);
        }
        Err(StoreError::Unreachable(format!("{} lost its answer to a write of {key}", self.url)))
    }
}

fn check_size(key: &str, value: &[u8]) -> Result<(), StoreError> {
    match value.len() {
        ..=VALUE_LIMIT_BYTES => Ok(()),
        bytes => Err(StoreError::Denied(format!(
            "{key} would hold {bytes} bytes, and the store's limit is {VALUE_LIMIT_BYTES}"
        ))),
    }
}

/// A request to store a value.
#[derive(Clone, Serialize, Deserialize)]
struct Write {
    key: String,
    /// The version that the key must have.
    over: u64,
    /// The version that it has afterwards.
    version: u64,
    #[serde(with = "serde_bytes")]
    value: Vec<u8>,
}

/// Versions are random. A counter would start again on a store that has lost its data, and let a
/// swap through whose read came before the loss. They are never 0, and always have a successor.
fn new_version() -> u64 {
    random().clamp(1, u64::MAX - 1)
}
