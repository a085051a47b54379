//! A job's two keys in the store: its ring's record, and the worker that newcomers should call.

use std::sync::Arc;

use ringsum_protocol::{Record, Stored, Worker};
use ringsum_secure::Secret;
use ringsum_store::{Reading, Store, StoreError};
use serde::de::DeserializeOwned;

use crate::encoding::encode;

pub struct Registry {
    pub store: Store,
    ring_key: String,
    lobby_key: String,
}

impl Registry {
    pub fn open(url: &str, job: &str, secret: &Secret) -> Result<Self, StoreError> {
        let (ring_key, lobby_key) = (format!("ringsum/{job}/ring"), format!("ringsum/{job}/lobby"));
        Ok(Self { store: Store::open(url, secret)?, ring_key, lobby_key })
    }

    /// The record, as a hint of whom to ask. It may be an old one. This costs etcd least.
    pub async fn peek_record(&self) -> Result<Option<Arc<Record>>, StoreError> {
        decode(&self.ring_key, self.store.witnessed(&self.ring_key).peek().await?)
    }

    /// The record and whether it is doubtful, for one who must write nothing.
    pub async fn inspect_record(&self) -> Result<Stored, StoreError> {
        self.stored(self.store.witnessed(&self.ring_key).inspect().await?)
    }

    /// The record, for one who may write the next.
    pub async fn record(&self) -> Result<Stored, StoreError> {
        self.stored(self.store.witnessed(&self.ring_key).read().await?)
    }

    fn stored(
        &self,
        Reading { version, value, is_doubtful }: Reading,
    ) -> Result<Stored, StoreError> {
        Ok(Stored { version, record: decode(&self.ring_key, value)?, is_doubtful })
    }

    pub async fn swap_record(&self, version: u64, record: &Record) -> Result<bool, StoreError> {
        self.store.witnessed(&self.ring_key).swap(version, &encode(record)).await
    }

    pub async fn host(&self) -> Result<(u64, Option<Worker>), StoreError> {
        let entry = self.store.read(&self.lobby_key).await?;
        Ok((entry.version, decode(&self.lobby_key, entry.value)?))
    }

    pub async fn swap_host(&self, version: u64, host: &Worker) -> Result<bool, StoreError> {
        self.store.swap(&self.lobby_key, version, &encode(host)).await
    }
}

fn decode<T: DeserializeOwned>(key: &str, value: Option<Vec<u8>>) -> Result<Option<T>, StoreError> {
    value
        .map(|bytes| postcard::from_bytes(&bytes).map_err(|_| StoreError::foreign(key)))
        .transpose()
}
