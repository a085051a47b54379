//! What every kind of store must do, written once.

use std::sync::Arc;
use std::time::Duration;

use ringsum_secure::Secret;
use ringsum_store::{Store, StoreError, VALUE_LIMIT_BYTES};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Only a hang takes this long.
pub const FOREVER: Duration = Duration::from_secs(120);

pub fn secret() -> Secret {
    Secret::new(Some("correct horse battery staple"))
}

/// Repeats a call for as long as the store is unreachable.
pub async fn eventually<T, F>(call: impl Fn() -> F) -> Result<T, StoreError>
where
    F: Future<Output = Result<T, StoreError>>,
{
    let keep_trying = async {
        loop {
            match call().await {
                Err(StoreError::Unreachable(_)) => sleep(Duration::from_millis(20)).await,
                outcome => return outcome,
            }
        }
    };
    timeout(FOREVER, keep_trying).await.expect("the store stayed unreachable")
}

/// Writes a value to a key that nobody else is writing.
pub async fn put(store: &Store, key: &str, value: &[u8]) -> Result<(), StoreError> {
    let version = store.read(key).await?.version;
    assert!(store.swap(key, version, value).await?);
    Ok(())
}

#[track_caller]
pub fn assert_denied<T: std::fmt::Debug>(outcome: Result<T, StoreError>, advice: &str) {
    assert!(
        matches!(&outcome, Err(StoreError::Denied(why)) if why.contains(advice)),
        "{outcome:?}"
    );
}

pub async fn check_reads_and_writes(store: &Store) {
    assert!(store.local_ip().await.unwrap().is_loopback());
    let missing = eventually(|| store.read("ring")).await.unwrap();
    assert_eq!(missing.value, None);
    assert!(!store.swap("ring", missing.version ^ 1, b"wrong").await.unwrap());
    assert!(store.swap("ring", missing.version, b"").await.unwrap());
    assert!(!store.swap("ring", missing.version, b"late").await.unwrap());

    let first = store.read("ring").await.unwrap();
    assert_eq!(first.value.unwrap(), b"");
    assert!(store.is_at("ring", first.version).await.unwrap());
    assert!(!store.is_at("ring", missing.version).await.unwrap());
    assert!(store.is_at("unwritten", missing.version).await.unwrap());
    for wrong in [first.version - 1, first.version + 1] {
        assert!(!store.swap("ring", wrong, b"wrong").await.unwrap());
    }
    assert!(store.swap("ring", first.version, b"").await.unwrap());
    assert!(!store.swap("ring", first.version, b"the same value is a new version").await.unwrap());

    let mut largest: Vec<u8> = (0..VALUE_LIMIT_BYTES).map(|index| (index % 251) as u8).collect();
    put(store, "large", &largest).await.unwrap();
    assert!(store.read("large").await.unwrap().value.unwrap() == largest);
    largest.push(0);
    assert_denied(put(store, "large", &largest).await, "limit");
}

/// Clients race to append tickets to one list, and each remembers what it was told.
pub struct Race {
    url: String,
    clients: JoinSet<Vec<(u32, Option<bool>)>>,
    /// Clients stop once this is dropped.
    running: Arc<()>,
}

impl Race {
    pub fn start(url: &str) -> Self {
        let running = Arc::new(());
        let client = |client: u32| {
            let (store, running) = (Store::open(url, &secret()).unwrap(), Arc::downgrade(&running));
            async move {
                let mut told = Vec::new();
                for ticket in (client << 24..).take_while(|_| running.strong_count() > 0) {
                    let entry = eventually(|| store.read("list")).await.unwrap();
                    let mut list = entry.value.unwrap_or_default();
                    list.extend(ticket.to_le_bytes());
                    told.push((ticket, store.swap("list", entry.version, &list).await.ok()));
                }
                told
            }
        };
        Self { url: url.to_owned(), clients: (0..8).map(client).collect(), running }
    }

    pub async fn wait_for_progress(&self) {
        let goal = self.list().await.len() + 30;
        timeout(FOREVER, async { while self.list().await.len() < goal {} }).await.unwrap();
    }

    /// Checks that each swap that won is in the list once, and each that lost is not in it.
    pub async fn check(mut self) {
        self.running = Arc::new(());
        let told = std::mem::take(&mut self.clients).join_all().await.concat();
        let list = self.list().await;
        assert!(told.iter().any(|&(_, won)| won == Some(false)), "there was no contention");
        for (ticket, won) in told {
            let copies = list.iter().filter(|&&listed| listed == ticket).count();
            assert!(copies <= 1 && won.is_none_or(|won| copies == usize::from(won)), "{won:?}");
        }
    }

    async fn list(&self) -> Vec<u32> {
        let store = Store::open(&self.url, &secret()).unwrap();
        let bytes = eventually(|| store.read("list")).await.unwrap().value.unwrap_or_default();
        bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect()
    }
}
