//! A client of etcd 3.4 and later: reads and swaps as its `Range` and `Txn` calls.

mod access;
mod calls;
mod grpc;
mod login;
mod messages;
mod processes;
mod seal;
mod tls;
mod usage;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use prost::Message;
use ringsum_secure::Secret;
use tokio::time::timeout;

pub use access::EtcdAccess;
use calls::Calls;
use messages::compare::{CompareResult, CompareTarget, TargetUnion};
use messages::{
    COMPACT, CompactionRequest, CompactionResponse, Compare, MEMBER_LIST, MemberListResponse,
    PutRequest, RANGE, RangeRequest, RangeResponse, RequestOp, TXN, TxnRequest, TxnResponse,
    request_op,
};
pub(crate) use processes::Process;
use processes::{LiveProcesses, ProcessList};
pub use usage::Usage;

use crate::failover::Answer;
use crate::url::Url;
use crate::{Entry, Found, Serial, StoreError, Write};

/// All our keys start with this, so that an etcd role can be confined to them.
const KEY_PREFIX: &str = "/ringsum/";
pub(crate) const MISSING_VERSION: u64 = 0;
const LOOK_EVERY_BYTES: usize = 32 << 10;
/// How long looking and compacting may hold up the answer to a write.
const MAKE_ROOM_TIMEOUT: Duration = Duration::from_millis(250);

pub(crate) struct Client {
    calls: Arc<Calls>,
    processes: Arc<ProcessList>,
    secret: Secret,
    /// What we have written since we last looked how full etcd is.
    unseen_bytes: AtomicUsize,
    /// etcd 3.5.28 lists them only for root, so they are counted from their metrics. To ask again
    /// would cost a login each time.
    hides_members: AtomicBool,
}

impl Client {
    pub fn new(url: &Url, secret: &Secret, access: &EtcdAccess) -> Result<Self, StoreError> {
        Ok(Self {
            calls: Arc::new(Calls::new(url, access)?),
            processes: Arc::new(ProcessList::new(url, access)?),
            secret: secret.clone(),
            unseen_bytes: AtomicUsize::new(0),
            hides_members: AtomicBool::new(false),
        })
    }

    pub async fn read(&self, key: &str) -> Result<Found, StoreError> {
        let request = RangeRequest { key: prefixed(key), ..RangeRequest::default() };
        let response: RangeResponse = self.calls.ask(RANGE, &request).await?.value;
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
        let entry = Entry { version, serial, value: Some(seal::decrypt(&self.secret, value)) };
        Ok(if ours.is_some() { Found::Ours(entry) } else { Found::Unverified(entry) })
    }

    pub async fn is_at(&self, key: &str, version: u64) -> Result<bool, StoreError> {
        let answer: Answer<TxnResponse> = self.calls.ask(TXN, &test_of(key, version)).await?;
        Ok(answer.value.succeeded)
    }

    /// Asks after etcd's processes, until a majority of its members are found among `process_ids`.
    /// Only those count that themselves have `key` at `version`.
    pub async fn processes(
        &self,
        key: &str,
        version: u64,
        process_ids: &[Process],
    ) -> Result<LiveProcesses, StoreError> {
        let mut list = MemberListResponse::default();
        if !self.hides_members.load(Relaxed) {
            match self.calls.ask(MEMBER_LIST, &()).await {
                Err(StoreError::Denied(_)) => self.hides_members.store(true, Relaxed),
                answer => list = answer?.value,
            }
        }
        let voters = Vec::from_iter(list.members.into_iter().filter(|member| !member.is_learner));
        let has_it = |endpoint: String| {
            let (calls, test) = (self.calls.clone(), test_of(key, version));
            async move {
                let answer: Option<TxnResponse> = calls.ask_at(&endpoint, TXN, &test).await;
                answer.is_some_and(|answer| answer.succeeded)
            }
        };
        Ok(self.processes.call(&voters, process_ids, has_it).await)
    }

    pub fn usage(&self) -> Option<Usage> {
        *self.processes.usage.lock()
    }

    pub fn encrypt(&self, value: &[u8]) -> Vec<u8> {
        seal::encrypt(&self.secret, value)
    }

    pub fn lacks_metrics(&self) -> bool {
        self.processes.lacks_metrics()
    }

    pub async fn write(&self, write: &Write) -> Result<Answer<bool>, StoreError> {
        let (key, value) = (prefixed(&write.key), seal::seal(&self.secret, write));
        let compare = has_version(&key, write.over);
        let put = request_op::Request::RequestPut(PutRequest { key, value, ..Default::default() });
        let success = vec![RequestOp { request: Some(put) }];
        let request = TxnRequest { compare, success, failure: Vec::new() };
        let answer: Answer<TxnResponse> = self.calls.ask(TXN, &request).await?;
        if let Some(header) = answer.value.header.filter(|_| answer.value.succeeded) {
            let make_room = self.make_room(request.encoded_len(), header.revision);
            let _ = timeout(MAKE_ROOM_TIMEOUT, make_room).await;
        }
        Ok(Answer { value: answer.value.succeeded, repeated: answer.repeated })
    }

    /// Drops the history before `revision`, if etcd would otherwise soon take nobody's writes.
    async fn make_room(&self, written: usize, revision: i64) {
        if self.unseen_bytes.fetch_add(written, Relaxed) + written >= LOOK_EVERY_BYTES {
            self.unseen_bytes.store(0, Relaxed);
            self.processes.look_at_usage().await;
        }
        if self.usage().is_some_and(Usage::is_nearly_full) {
            // The next write looks again, so that one reading causes one compaction.
            self.unseen_bytes.store(LOOK_EVERY_BYTES, Relaxed);
            let request = CompactionRequest { revision, physical: false };
            // Another worker may have been first, or our user may lack the right. The log warns.
            let _ = self.calls.ask::<_, CompactionResponse>(COMPACT, &request).await;
        }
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

/// Succeeds if the key has this version. With no read in it, a member would answer from its own
/// copy, however far behind.
fn test_of(key: &str, version: u64) -> TxnRequest {
    let count = RangeRequest { key: prefixed(key), count_only: true, ..RangeRequest::default() };
    let success = vec![RequestOp { request: Some(request_op::Request::RequestRange(count)) }];
    TxnRequest { compare: has_version(&prefixed(key), version), success, failure: Vec::new() }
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
