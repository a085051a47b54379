//! A job's two keys in the store: its ring's record, and the worker that newcomers should call.

use std::sync::Arc;

use ringsum_protocol::{Record, Stored, Worker};
use ringsum_secure::Secret;
use ringsum_store::{Store, StoreError};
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

    pub async fn record(&self) -> Result<Stored, StoreError> {
        let (version, record) = self.read::<Record>(&self.ring_key).await?;
        Ok(Stored { version, record: record.map(Arc::new) })
    }

    pub async fn swap_record(&self, version: u64, record: &Record) -> Result<bool, StoreError> {
        self.store.swap(&self.ring_key, version, &encode(record)).await
    }

    pub async fn host(&self) -> Result<(u64, Option<Worker>), StoreError> {
        self.read(&self.lobby_key).await
    }

    pub async fn swap_host(&self, version: u64, host: &Worker) -> Result<bool, StoreError> {
        self.store.swap(&self.lobby_key, version, &encode(host)).await
    }

    async fn read<T: DeserializeOwned>(&self, key: &str) -> Result<(u64, Option<T>), StoreError> {
        let entry = self.store.read(key).await?;
        let value = entry.value.map(|bytes| postcard::from_bytes(&bytes)).transpose();
        let foreign = |_| {
            StoreError::Denied(format!(
                "{key} was written by another version of ringsum; choose another job name"
            ))
        };
        Ok((entry.version, value.map_err(foreign)?))
    }
}
