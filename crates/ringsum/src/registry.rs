//! A job's keys in the store: its ring's view, the worker that newcomers should call, and the note
//! on how its run fares.

use std::sync::Arc;

use ringsum_protocol::encoding::encode;
use ringsum_protocol::rendezvous::RunNote;
use ringsum_protocol::{Incarnation, Peer, Stored, View};
use ringsum_secure::Secret;
use ringsum_store::{Reading, Store, StoreError};
use serde::de::DeserializeOwned;
use tokio::sync::OnceCell;

use crate::orders;

pub struct Registry {
    pub store: Store,
    job: String,
    requeues: u64,
    keys: OnceCell<Keys>,
}

struct Keys {
    ring: String,
    rendezvous: String,
    note: String,
}

impl Keys {
    fn under(folder: &str) -> Self {
        let [ring, rendezvous, note] =
            ["ring", "rendezvous", "run"].map(|key| format!("ringsum/{folder}/{key}"));
        Self { ring, rendezvous, note }
    }
}

impl Registry {
    pub fn open(url: &str, job: &str, secret: &Secret) -> Result<Self, StoreError> {
        let (store, requeues) = (Store::open(url, secret)?, orders::launch().requeues);
        Ok(Self { store, job: job.to_owned(), requeues, keys: OnceCell::new() })
    }

    /// A job that was requeued with a new secret cannot read what it wrote before, and leaves that.
    async fn keys(&self) -> Result<&Keys, StoreError> {
        let choose = async || {
            let (job, requeues, usual) = (&self.job, self.requeues, Keys::under(&self.job));
            if requeues == 0 {
                return Ok(usual);
            }
            // Every run writes this key first.
            match self.store.read(&usual.rendezvous).await {
                Err(StoreError::Denied(_)) => Ok(Keys::under(&format!("{job}/requeue-{requeues}"))),
                read => read.map(|_| usual),
            }
        };
        self.keys.get_or_try_init(choose).await
    }

    /// The view, as a hint of whom to ask. It may be an old one. This costs etcd least.
    pub async fn peek_view(&self) -> Result<Option<Arc<View>>, StoreError> {
        let key = &self.keys().await?.ring;
        decode(key, self.store.guarded(key).peek().await?)
    }

    /// The view and whether it is possibly rolled back, for one who must write nothing.
    pub async fn inspect_view(&self) -> Result<Stored, StoreError> {
        let key = &self.keys().await?.ring;
        stored(key, self.store.guarded(key).inspect().await?)
    }

    /// The view, for one who may write the next.
    pub async fn view(&self) -> Result<Stored, StoreError> {
        let key = &self.keys().await?.ring;
        stored(key, self.store.guarded(key).read().await?)
    }

    /// The same for a member, which thereby shows newcomers that its run is alive.
    pub async fn view_as_member(&self, me: Incarnation) -> Result<Stored, StoreError> {
        let key = &self.keys().await?.ring;
        let lists_us = |value: &[u8]| {
            postcard::from_bytes::<View>(value).is_ok_and(|view| view.rank_of(me).is_some())
        };
        let guarded = self.store.guarded(key);
        let reading = guarded.read_as_owner(|it| it.is_none_or(lists_us)).await?;
        Ok(Stored { empty_for: guarded.empty_for(&reading).await, ..stored(key, reading)? })
    }

    /// The same for one who would replace the run, with the challenge that stands against it.
    pub async fn challenge(&self) -> Result<(Stored, u64), StoreError> {
        let key = &self.keys().await?.ring;
        let (reading, challenge) = self.store.guarded(key).challenge().await?;
        Ok((stored(key, reading)?, challenge))
    }

    pub async fn swap_view(&self, version: u64, view: &View) -> Result<bool, StoreError> {
        self.store.guarded(&self.keys().await?.ring).swap(version, &encode(view)).await
    }

    pub async fn host(&self) -> Result<(u64, Option<Peer>), StoreError> {
        self.read(&self.keys().await?.rendezvous).await
    }

    pub async fn swap_host(&self, version: u64, host: &Peer) -> Result<bool, StoreError> {
        self.store.swap(&self.keys().await?.rendezvous, version, &encode(host)).await
    }

    /// It may be of any run.
    pub async fn note(&self) -> Result<RunNote, StoreError> {
        Ok(self.read(&self.keys().await?.note).await?.1.unwrap_or_default())
    }

    /// Returns false if another worker wrote first.
    pub async fn amend_note(
        &self,
        run: u64,
        amend: impl Fn(&mut RunNote),
    ) -> Result<bool, StoreError> {
        let key = &self.keys().await?.note;
        let (version, old) = self.read::<RunNote>(key).await?;
        let old =
            old.filter(|note| note.run == run).unwrap_or(RunNote { run, ..RunNote::default() });
        let mut new = old.clone();
        amend(&mut new);
        Ok(new == old || self.store.swap(key, version, &encode(&new)).await?)
    }

    async fn read<T: DeserializeOwned>(&self, key: &str) -> Result<(u64, Option<T>), StoreError> {
        let entry = self.store.read(key).await?;
        Ok((entry.version, decode(key, entry.value)?))
    }
}

fn stored(key: &str, reading: Reading) -> Result<Stored, StoreError> {
    let Reading { version, value, may_be_rolled_back } = reading;
    Ok(Stored { version, view: decode(key, value)?, may_be_rolled_back, empty_for: None })
}

fn decode<T: DeserializeOwned>(key: &str, value: Option<Vec<u8>>) -> Result<Option<T>, StoreError> {
    value
        .map(|bytes| postcard::from_bytes(&bytes).map_err(|_| StoreError::foreign(key)))
        .transpose()
}
