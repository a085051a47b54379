//! A client of etcd 3.4 and later: reads and swaps as its `Range` and `Txn` calls.

mod access;
mod grpc;
mod login;
mod messages;
mod processes;
mod seal;
mod tls;
mod usage;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use prost::Message;
use ringsum_secure::Secret;
use tonic::transport::Channel;

pub use access::EtcdAccess;
use messages::compare::{CompareResult, CompareTarget, TargetUnion};
use messages::{
    Compare, MEMBER_LIST, MemberListResponse, PutRequest, RANGE, RangeRequest, RangeResponse,
    RequestOp, TXN, TxnRequest, TxnResponse, request_op,
};
pub(crate) use processes::Process;
use processes::{LiveProcesses, ProcessList};
pub use usage::Usage;

use crate::failover::{Answer, Failover};
use crate::url::Url;
use crate::{Entry, Found, Serial, StoreError, Write};

/// All our keys start with this, so that an etcd role can be confined to them.
const KEY_PREFIX: &str = "/ringsum/";
pub(crate) const MISSING_VERSION: u64 = 0;

pub(crate) struct Client {
    failover: Failover<grpc::Members>,
    processes: Arc<ProcessList>,
    secret: Secret,
    user: login::User,
    /// etcd 3.5.28 lists them only for root, so they are counted from their metrics. To ask again
    /// would cost a login each time.
    hides_members: AtomicBool,
}

impl Client {
    pub fn new(url: &Url, secret: &Secret, access: &EtcdAccess) -> Result<Self, StoreError> {
        Ok(Self {
            failover: Failover::new(url, grpc::Members::new(url, access)?),
            processes: Arc::new(ProcessList::new(url, access)?),
            secret: secret.clone(),
            user: login::User::new(access),
            hides_members: AtomicBool::new(false),
        })
    }

    pub async fn read(&self, key: &str) -> Result<Found, StoreError> {
        let request = RangeRequest { key: prefixed(key), ..RangeRequest::default() };
        let response: RangeResponse = self.ask(RANGE, &request).await?.value;
        let Some(found) = response.kvs.first() else {
            let (version, serial) = (MISSING_VERSION, Serial::default());
            return Ok(Found::Ours(Entry { version, serial, value: None }));
        };
        let ours = seal::unseal(&self.secret, key, &found.value);
        let (version, value) =
            ours.or_else(|| seal::strip(&found.value)).ok_or_else(|| unverified(key))?;
        let cluster = response.header.map_or(0, |header| header.cluster_id);
        let (created, writes) = (found.create_revision as u64, found.version as u64);
        let serial = Serial { cluster, created, writes };
        let entry = Entry { version, serial, value: Some(value.to_vec()) };
        Ok(if ours.is_some() { Found::Ours(entry) } else { Found::Unverified(entry) })
    }

    /// etcd serves a transaction that would write nothing as it does a read.
    pub async fn is_at(&self, key: &str, version: u64) -> Result<bool, StoreError> {
        let compare = has_version(&prefixed(key), version);
        let request = TxnRequest { compare, ..TxnRequest::default() };
        let answer: Answer<TxnResponse> = self.ask(TXN, &request).await?;
        Ok(answer.value.succeeded)
    }

    /// Asks after etcd's processes, until a majority of its members are found among `process_ids`.
    pub async fn processes(&self, process_ids: &[Process]) -> Result<LiveProcesses, StoreError> {
        let mut list = MemberListResponse::default();
        if !self.hides_members.load(Relaxed) {
            match self.ask(MEMBER_LIST, &()).await {
                Err(StoreError::Denied(_)) => self.hides_members.store(true, Relaxed),
                answer => list = answer?.value,
            }
        }
        let voters = Vec::from_iter(list.members.into_iter().filter(|member| !member.is_learner));
        Ok(self.processes.call(&voters, process_ids).await)
    }

    pub fn usage(&self) -> Option<Usage> {
        *self.processes.usage.lock()
    }

    pub async fn write(&self, write: &Write) -> Result<Answer<bool>, StoreError> {
        let (key, value) = (prefixed(&write.key), seal::seal(&self.secret, write));
        let compare = has_version(&key, write.over);
        let put = request_op::Request::RequestPut(PutRequest { key, value, ..Default::default() });
        let success = vec![RequestOp { request: Some(put) }];
        let request = TxnRequest { compare, success, failure: Vec::new() };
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

pub(crate) fn unverified(key: &str) -> StoreError {
    StoreError::Denied(format!(
        "{KEY_PREFIX}{key} in etcd was written with a different secret, or has been altered: use \
         the job's RINGSUM_SECRET, or for a new job a new name"
    ))
}

fn prefixed(key: &str) -> Vec<u8> {
    format!("{KEY_PREFIX}{key}").into_bytes()
}

/// Tests the version inside the value, since etcd's own revisions repeat after it loses its disks.
fn has_version(key: &[u8], version: u64) -> Vec<Compare> {
    let compare = |target: CompareTarget, result: CompareResult, operand| Compare {
        result: result.into(),
        target: target.into(),
        key: key.into(),
        range_end: Vec::new(),
        target_union: Some(operand),
    };
    if version == MISSING_VERSION {
        let never = TargetUnion::CreateRevision(0);
        return vec![compare(CompareTarget::Create, CompareResult::Equal, never)];
    }
    // A value starts with these bytes exactly if it sorts between them and their successor.
    let bytes = |version: u64| TargetUnion::Value(version.to_be_bytes().to_vec());
    vec![
        compare(CompareTarget::Value, CompareResult::Greater, bytes(version)),
        compare(CompareTarget::Value, CompareResult::Less, bytes(version.saturating_add(1))),
    ]
}
