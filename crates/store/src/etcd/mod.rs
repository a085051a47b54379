//! A client of etcd 3.4 and later: reads and swaps as its `Range` and `Txn` calls.

mod access;
mod grpc;
mod login;
mod messages;
mod processes;
mod seal;
mod tls;

use prost::Message;
use ringsum_secure::Secret;
use tonic::transport::Channel;

pub use access::EtcdAccess;
use messages::{
    CREATE_REVISION, Compare, EQUAL, GREATER, LESS, MEMBER_LIST, MemberListResponse, PutRequest,
    RANGE, RangeRequest, RangeResponse, RequestOp, TXN, TxnRequest, TxnResponse, VALUE,
};
pub(crate) use processes::Process;
use processes::{LiveProcesses, ProcessList};

use crate::failover::{Answer, Failover};
use crate::url::Url;
use crate::{Entry, Serial, StoreError, Write};

/// All our keys start with this, so that an etcd role can be confined to them.
const KEY_PREFIX: &str = "/ringsum/";
pub(crate) const MISSING_VERSION: u64 = 0;

pub(crate) struct Client {
    failover: Failover<grpc::Members>,
    processes: ProcessList,
    secret: Secret,
    user: login::User,
}

impl Client {
    pub fn new(url: &Url, secret: &Secret, access: &EtcdAccess) -> Result<Self, StoreError> {
        Ok(Self {
            failover: Failover::new(url, grpc::Members::new(url, access)?),
            processes: ProcessList::new(url, access)?,
            secret: secret.clone(),
            user: login::User::new(access),
        })
    }

    pub async fn read(&self, key: &str) -> Result<Entry, StoreError> {
        let request = RangeRequest { key: format!("{KEY_PREFIX}{key}") };
        let response: RangeResponse = self.ask(RANGE, &request).await?.value;
        let Some(found) = response.kvs.first() else {
            return Ok(Entry { version: MISSING_VERSION, serial: Serial::default(), value: None });
        };
        let (version, value) = seal::unseal(&self.secret, key, &found.value).ok_or_else(|| {
            StoreError::Denied(format!(
                "{} in etcd was written with a different secret, or has been altered: use the \
                 job's RINGSUM_SECRET, or for a new job a new name",
                request.key
            ))
        })?;
        let cluster = response.header.map_or(0, |header| header.cluster_id);
        let serial = Serial { cluster, created: found.create_revision, writes: found.version };
        Ok(Entry { version, serial, value: Some(value.to_vec()) })
    }

    /// Asks after etcd's processes, until a majority of its members are found among `process_ids`.
    pub async fn processes(&self, process_ids: &[Process]) -> Result<LiveProcesses, StoreError> {
        let list: MemberListResponse = match self.ask(MEMBER_LIST, &()).await {
            // etcd 3.5.28 tells only root. With no members, nobody can vouch for anything.
            Err(StoreError::Denied(_)) => MemberListResponse::default(),
            answer => answer?.value,
        };
        let voters = Vec::from_iter(list.members.into_iter().filter(|member| !member.is_learner));
        Ok(self.processes.call(&voters, process_ids).await)
    }

    pub async fn write(&self, write: &Write) -> Result<Answer<bool>, StoreError> {
        let key = format!("{KEY_PREFIX}{}", write.key);
        let compare = has_version(&key, write.over);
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
            let answer = self.user.call(&channel, method, request).await.map_err(grpc::failure)?;
            Ok((channel, answer))
        };
        self.failover.call(exchange).await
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
