//! A client of etcd 3.4 and later: reads and swaps as its `Range` and `Txn` calls.

mod access;
mod grpc;
mod messages;
mod seal;
mod tls;

use std::sync::Mutex;

use prost::Message;
use ringsum_secure::Secret;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::Channel;
use tonic::{Code, Status};

pub use access::EtcdAccess;
use messages::{
    AUTHENTICATE, AuthenticateRequest, AuthenticateResponse, CREATE_REVISION, Compare, EQUAL,
    GREATER, LESS, PutRequest, RANGE, RangeRequest, RangeResponse, RequestOp, TXN, TxnRequest,
    TxnResponse, VALUE,
};

use crate::failover::{Answer, Failover};
use crate::pool::lock;
use crate::url::Url;
use crate::{Entry, StoreError, Write};

/// All our keys start with this, so that an etcd role can be confined to them.
const KEY_PREFIX: &str = "/ringsum/";
const MISSING_VERSION: u64 = 0;

pub(crate) struct Client {
    failover: Failover<grpc::Members>,
    secret: Secret,
    login: Option<AuthenticateRequest>,
    /// Kept across connections, because checking a password is slow by design.
    token: Mutex<Option<AsciiMetadataValue>>,
}

impl Client {
    pub fn new(url: &Url, secret: &Secret, access: &EtcdAccess) -> Result<Self, StoreError> {
        Ok(Self {
            failover: Failover::new(url, grpc::Members::new(url, access)?),
            secret: secret.clone(),
            login: access.login(),
            token: Mutex::new(None),
        })
    }

    pub async fn read(&self, key: &str) -> Result<Entry, StoreError> {
        let request = RangeRequest { key: format!("{KEY_PREFIX}{key}") };
        let response: RangeResponse = self.ask(RANGE, &request).await?.value;
        let Some(found) = response.kvs.first() else {
            return Ok(Entry { version: MISSING_VERSION, value: None });
        };
        seal::unseal(&self.secret, key, &found.value).ok_or_else(|| {
            StoreError::Denied(format!(
                "{} in etcd was written with a different secret, or has been altered: use the \
                 job's RINGSUM_SECRET, or for a new job a new name",
                request.key
            ))
        })
    }

    pub async fn write(&self, write: &Write) -> Result<Answer<bool>, StoreError> {
        let key = format!("{KEY_PREFIX}{}", write.key);
        let compare = write.over.map(|version| has_version(&key, version)).unwrap_or_default();
        let put = PutRequest { key, value: seal::seal(&self.secret, write) };
        let request = TxnRequest { compare, success: vec![RequestOp { request_put: Some(put) }] };
        let answer: Answer<TxnResponse> = self.ask(TXN, &request).await?;
        Ok(Answer { value: answer.value.succeeded, repeated: answer.repeated })
    }

    async fn ask<Q, A>(&self, method: &'static str, request: &Q) -> Result<Answer<A>, StoreError>
    where
        Q: Message + Clone + 'static,
        A: Message + Default + 'static,
    {
        let exchange = |channel: Channel| async move {
            let answer =
                self.call_as_user(&channel, method, request).await.map_err(grpc::failure)?;
            Ok((channel, answer))
        };
        self.failover.call(exchange).await
    }

    async fn call_as_user<Q, A>(
        &self,
        channel: &Channel,
        method: &'static str,
        request: &Q,
    ) -> Result<A, Status>
    where
        Q: Message + Clone + 'static,
        A: Message + Default + 'static,
    {
        let token = lock(&self.token).clone();
        let outcome = grpc::call(channel, method, request.clone(), token).await;
        // We log in only when turned away: that covers the first call, a token that has expired or
        // predates a change of roles, and an etcd that has no users at all.
        let turned_away = outcome.as_ref().is_err_and(|status| {
            use Code::{InvalidArgument, PermissionDenied, Unauthenticated};
            matches!(status.code(), InvalidArgument | PermissionDenied | Unauthenticated)
        });
        let Some(login) = self.login.clone().filter(|_| turned_away) else { return outcome };
        let granted: AuthenticateResponse = grpc::call(channel, AUTHENTICATE, login, None).await?;
        let token = granted.token.parse().ok();
        lock(&self.token).clone_from(&token);
        grpc::call(channel, method, request.clone(), token).await
    }
}

/// Tests the version inside the value, since etcd's own revisions repeat after it loses its disks.
fn has_version(key: &str, version: u64) -> Vec<Compare> {
    let compare =
        |result, target| Compare { result, target, key: key.into(), ..Compare::default() };
    if version == MISSING_VERSION {
        return vec![Compare { create_revision: Some(0), ..compare(EQUAL, CREATE_REVISION) }];
    }
    // A value starts with these bytes exactly if it sorts between them and their successor.
    let bytes = |version: u64| Some(version.to_be_bytes().to_vec());
    vec![
        Compare { value: bytes(version), ..compare(GREATER, VALUE) },
        Compare { value: bytes(version.saturating_add(1)), ..compare(LESS, VALUE) },
    ]
}
