//! A job's two keys in the store: its ring's view, and the worker that newcomers should call.

use std::sync::Arc;

use ringsum_protocol::{Peer, Stored, View};
use ringsum_secure::Secret;
use ringsum_store::{Reading, Store, StoreError};
use serde::de::DeserializeOwned;

use ringsum_protocol::encoding::encode;

pub struct Registry {
    pub store: Store,
    ring_key: String,
    rendezvous_key: String,
}

impl Registry {
    pub fn open(url: &str, job: &str, secret: &Secret) -> Result<Self, StoreError> {
        let (ring_key, rendezvous_key) =
            (format!("ringsum/{job}/ring"), format!("ringsum/{job}/rendezvous"));
        Ok(Self { store: Store::open(url, secret)?, ring_key, rendezvous_key })
    }

    /// The view, as a hint of whom to ask. It may be an old one. This costs etcd least.
    pub async fn peek_view(&self) -> Result<Option<Arc<View>>, StoreError> {
        decode(&self.ring_key, self.store.guarded(&self.ring_key).peek().await?)
    }

    /// The view and whether it is possibly rolled back, for one who must write nothing.
    pub async fn inspect_view(&self) -> Result<Stored, StoreError> {
        self.stored(self.store.guarded(&self.ring_key).inspect().await?)
    }

    /// The view, for one who may write the next.
    pub async fn view(&self) -> Result<Stored, StoreError> {
        self.stored(self.store.guarded(&self.ring_key).read().await?)
    }

    fn stored(
        &self,
        Reading { version, value, may_be_rolled_back }: Reading,
    ) -> Result<Stored, StoreError> {
        Ok(Stored { version, view: decode(&self.ring_key, value)?, may_be_rolled_back })
    }

    pub async fn swap_view(&self, version: u64, view: &View) -> Result<bool, StoreError> {
        self.store.guarded(&self.ring_key).swap(version, &encode(view)).await
    }

    pub async fn host(&self) -> Result<(u64, Option<Peer>), StoreError> {
        let entry = self.store.read(&self.rendezvous_key).await?;
        Ok((entry.version, decode(&self.rendezvous_key, entry.value)?))
    }

    pub async fn swap_host(&self, version: u64, host: &Peer) -> Result<bool, StoreError> {
        self.store.swap(&self.rendezvous_key, version, &encode(host)).await
    }
}

fn decode<T: DeserializeOwned>(key: &str, value: Option<Vec<u8>>) -> Result<Option<T>, StoreError> {
    value
        .map(|bytes| postcard::from_bytes(&bytes).map_err(|_| StoreError::foreign(key)))
        .transpose()
}
