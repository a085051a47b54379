//! A job's keys in the store: its ring's view, the worker that newcomers should call, and the note
//! on how its run fares.
//!
//! etcd keeps them for good, under the secret of the run that wrote them. Once that run has
//! finished, or Slurm has requeued it, a worker with another secret takes them for deleted. It
//! cannot verify either, but whoever could forge one could as well delete the keys. All secrets
//! share the view's key, so two runs never begin side by side. A worker that has joined a run does
//! so only for the run that it followed, since any other may have come after its own.

use std::collections::BTreeMap;
use std::future::ready;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::stream::{self, StreamExt};
use parking_lot::Mutex;
use ringsum_protocol::encoding::{digest, encode};
use ringsum_protocol::rendezvous::RunNote;
use ringsum_protocol::{Incarnation, Launch, Peer, Stored, View};
use ringsum_secure::{ConnectError, Secret, connect};
use ringsum_store::{Entry, Guarded, Reading, Store, StoreError};
use tokio::time::timeout;

use crate::portable::{self, NO_ADDRESS, Portable};
use crate::requeues::{count_of, is_requeue_of};

const KNOCKS_AT_ONCE: usize = 64;
/// A worker that has just begun to listen reads its residual's files before it answers.
const KNOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// A member that waits for a view change reads the store ten times as often.
const TEST_HOLDS_FOR: Duration = Duration::from_secs(1);

/// By incarnation. Other releases read it, so it must never change.
type Addresses = BTreeMap<u64, SocketAddr>;

pub struct Registry {
    pub store: Store,
    secret: Secret,
    launch: Launch,
    keys: Keys,
    /// The ended run of another secret that we found last.
    followed: Mutex<Option<u64>>,
    has_joined: AtomicBool,
    /// When the store last took our test.
    tested: Mutex<Option<Instant>>,
}

struct Keys {
    ring: String,
    rendezvous: String,
    note: String,
    addresses: String,
    test: String,
}

impl Keys {
    fn of(job: &str) -> Self {
        let [ring, rendezvous, note, addresses, test] =
            ["ring", "rendezvous", "run", "addresses", "test"]
                .map(|key| format!("ringsum/{job}/{key}"));
        Self { ring, rendezvous, note, addresses, test }
    }
}

impl Registry {
    pub fn open(url: &str, job: &str, secret: &Secret, launch: Launch) -> Result<Self, StoreError> {
        Ok(Self {
            store: Store::open(url, secret)?,
            secret: secret.clone(),
            launch,
            keys: Keys::of(job),
            followed: Mutex::new(None),
            has_joined: AtomicBool::new(false),
            tested: Mutex::new(None),
        })
    }

    /// Whether we have found an ended run of this job whose secret was not ours.
    pub fn follows_another_secret(&self) -> bool {
        self.followed.lock().is_some()
    }

    pub fn note_joined(&self) {
        self.has_joined.store(true, Relaxed);
    }

    async fn is_written_by_us(&self, key: &str) -> Result<bool, StoreError> {
        Ok(self.store.find(key).await?.or_missing().value.is_some())
    }

    /// The view and its version, if another secret has signed it.
    async fn unverified_view(&self) -> Result<Option<(u64, View)>, StoreError> {
        let found = self.store.guarded(&self.keys.ring).unverified().await?;
        Ok(found.and_then(|(version, view)| Some((version, portable::decode(&view?)?))))
    }

    /// Whether a later start of our launch has begun a run with another secret.
    pub async fn is_requeued_under_another_secret(&self) -> bool {
        matches!(self.unverified_view().await, Ok(Some((_, view))) if is_requeue_of(view.launch, self.launch))
    }

    /// The version of the view, if that is of a run which had another secret, and has ended.
    async fn ended_under_another_secret(&self) -> Result<Option<u64>, StoreError> {
        let Some((version, view)) = self.unverified_view().await? else { return Ok(None) };
        if self.has_joined.load(Relaxed) && *self.followed.lock() != Some(view.run) {
            return Ok(None);
        }
        let note = self.store.find(&self.keys.note).await?.unchecked().value.unwrap_or_default();
        let note = portable::decode::<RunNote>(&note).unwrap_or_default();
        // The members of a large ring do not all get to note their close.
        let shown = self.store.find(&self.keys.addresses).await?.unchecked().value;
        let shown: Addresses = postcard::from_bytes(&shown.unwrap_or_default()).unwrap_or_default();
        let address_of = |it: &Peer| *shown.get(&it.incarnation.0).unwrap_or(&it.address);
        let open = Vec::from_iter(note.open(&view).map(address_of));
        let has_ended = is_requeue_of(self.launch, view.launch)
            || (open.len() < view.members.len()
                && open.iter().all(|it| *it != NO_ADDRESS && self.secret.suffices_for(it.ip()))
                && all_have_gone(open, &self.secret).await);
        if has_ended {
            *self.followed.lock() = Some(view.run);
        }
        Ok(has_ended.then_some(version))
    }

    /// For a member that ends its run. The next run may have another secret, and must be able to
    /// find that these members have gone. So their addresses are no longer hidden.
    pub async fn show_addresses(&self, view: &View) -> Result<(), StoreError> {
        if self.store.is_shared() {
            let members =
                view.members.iter().map(|it| (it.worker.incarnation.0, it.worker.address));
            let (key, value) = (&self.keys.addresses, encode(&Addresses::from_iter(members)));
            let entry = self.store.find(key).await?.or_missing();
            if entry.value.as_ref() != Some(&value) {
                self.store.swap_in_clear(key, entry.version, &value).await?;
            }
        }
        Ok(())
    }

    async fn on_view<'a, T, F: Future<Output = Result<T, StoreError>>>(
        &'a self,
        call: impl Fn(Guarded<'a>) -> F,
    ) -> Result<T, StoreError> {
        let keys = &self.keys;
        let guarded = self.store.guarded(&keys.ring);
        match call(guarded).await {
            // If we find no ended run, one of ours may just have replaced it.
            Err(StoreError::Denied(_)) => match self.ended_under_another_secret().await? {
                Some(version) => call(guarded.without(version)).await,
                None => call(guarded).await,
            },
            outcome => outcome,
        }
    }

    /// The view, as a hint of whom to ask. It may be an old one. This costs etcd least.
    pub async fn peek_view(&self) -> Result<Option<Arc<View>>, StoreError> {
        let value = self.on_view(|it| async move { it.peek().await }).await?;
        Ok(self.decode(&self.keys.ring, value)?.map(Arc::new))
    }

    /// The view and whether it is possibly rolled back, for one who must write nothing.
    pub async fn inspect_view(&self) -> Result<Stored, StoreError> {
        let reading = self.on_view(|it| async move { it.inspect().await }).await?;
        self.stored(reading)
    }

    /// The view, for one who may write the next.
    pub async fn view(&self) -> Result<Stored, StoreError> {
        let reading = self.on_view(|it| async move { it.read().await }).await?;
        self.stored(reading)
    }

    /// The same for a member, which thereby shows newcomers that its run is alive.
    pub async fn view_as_member(&self, me: Incarnation) -> Result<Stored, StoreError> {
        let key = &self.keys.ring;
        let lists_us = move |value: &[u8]| {
            portable::decrypt::<View>(value, &self.secret)
                .is_some_and(|view| view.rank_of(me).is_some())
        };
        let reading = self
            .on_view(|it| async move { it.read_as_owner(|view| view.is_none_or(lists_us)).await })
            .await?;
        let empty_for = self.store.guarded(key).empty_for(&reading).await;
        Ok(Stored { empty_for, ..self.stored(reading)? })
    }

    /// The same for one who would replace the run, with the challenge that stands against it.
    pub async fn challenge(&self) -> Result<(Stored, u64), StoreError> {
        let (reading, challenge) = self.on_view(|it| async move { it.challenge().await }).await?;
        Ok((self.stored(reading)?, challenge))
    }

    /// Fails if the store takes no writes, as when it is full. To lose the swap is to pass too.
    pub async fn test_write(&self) -> Result<(), StoreError> {
        if self.tested.lock().is_none_or(|at| at.elapsed() >= TEST_HOLDS_FOR) {
            let entry = self.store.find(&self.keys.test).await?.unchecked();
            self.store.swap_in_clear(&self.keys.test, entry.version, &[]).await?;
            *self.tested.lock() = Some(Instant::now());
        }
        Ok(())
    }

    pub async fn swap_view(&self, version: u64, view: &View) -> Result<bool, StoreError> {
        self.store.guarded(&self.keys.ring).swap(version, &self.encode(view)).await
    }

    /// Its key and entry. After a run of another secret, each secret has a rendezvous of its own,
    /// so that a worker whose secret is mistyped cannot shut the others out.
    async fn rendezvous(&self) -> Result<(String, Entry), StoreError> {
        let keys = &self.keys;
        let refusal = match self.store.read(&keys.rendezvous).await {
            Err(refusal @ StoreError::Denied(_)) => refusal,
            read => return Ok((keys.rendezvous.clone(), read?)),
        };
        // In this order, since a run of ours may replace the ended one at any moment.
        // The launch before a requeue may have got no further than its rendezvous.
        if count_of(self.launch) == 0
            && self.ended_under_another_secret().await?.is_none()
            && !self.is_written_by_us(&keys.ring).await?
        {
            return Err(refusal);
        }
        let tag = digest(&&self.secret.sign(b"the name of a rendezvous")[..]);
        let key = format!("{}-{tag:016x}", keys.rendezvous);
        self.store.read(&key).await.map(|entry| (key, entry))
    }

    pub async fn host(&self) -> Result<(u64, Option<(Peer, Launch)>), StoreError> {
        let (key, entry) = self.rendezvous().await?;
        Ok((entry.version, self.decode(&key, entry.value)?))
    }

    pub async fn swap_host(&self, version: u64, host: &Peer) -> Result<bool, StoreError> {
        let value = self.encode(&(host.clone(), self.launch));
        self.store.swap_in_clear(&self.rendezvous().await?.0, version, &value).await
    }

    /// It may be of any run.
    pub async fn note(&self) -> Result<RunNote, StoreError> {
        Ok(self.read_note().await?.1.unwrap_or_default())
    }

    /// Returns false if another worker wrote first. It is denied to a run that has been replaced.
    pub async fn amend_note(
        &self,
        run: u64,
        amend: impl Fn(&mut RunNote),
    ) -> Result<bool, StoreError> {
        let key = &self.keys.note;
        let (version, old) = self.read_note().await?;
        let old = match old {
            Some(note) if note.run == run => note,
            other => {
                // A run stores its view before its note, so one that comes later fails our swap.
                let view = self.inspect_view().await?.view;
                if view.map_or(other.is_some(), |view| view.run != run) {
                    return Err(StoreError::Denied(format!("{key} is another run's")));
                }
                RunNote { run, ..RunNote::default() }
            }
        };
        let mut new = old.clone();
        amend(&mut new);
        Ok(new == old || self.store.swap_in_clear(key, version, &self.encode(&new)).await?)
    }

    async fn read_note(&self) -> Result<(u64, Option<RunNote>), StoreError> {
        let key = &self.keys.note;
        let entry = self.store.find(key).await?.or_missing();
        Ok((entry.version, self.decode(key, entry.value)?))
    }

    fn stored(&self, reading: Reading) -> Result<Stored, StoreError> {
        let Reading { version, value, may_be_rolled_back } = reading;
        let view = self.decode(&self.keys.ring, value)?.map(Arc::new);
        Ok(Stored { version, view, may_be_rolled_back, empty_for: None })
    }

    fn encode(&self, value: &impl Portable) -> Vec<u8> {
        match self.store.is_shared() {
            true => portable::encrypt(value, &self.secret),
            false => portable::encode(value),
        }
    }

    fn decode<T: Portable>(
        &self,
        key: &str,
        value: Option<Vec<u8>>,
    ) -> Result<Option<T>, StoreError> {
        let decoded = value.map(|bytes| portable::decrypt(&bytes, &self.secret));
        decoded.map(|it| it.ok_or_else(|| StoreError::foreign(key))).transpose()
    }
}

/// Whether no worker of another secret is left at any of these. With fixed ports, ours are there.
async fn all_have_gone(addresses: Vec<SocketAddr>, secret: &Secret) -> bool {
    let has_gone = |address| async move {
        let knock = timeout(KNOCK_TIMEOUT, connect(address, secret)).await;
        matches!(knock, Ok(Ok(_) | Err(ConnectError::Refused)))
    };
    stream::iter(addresses).map(has_gone).buffer_unordered(KNOCKS_AT_ONCE).all(ready).await
}
