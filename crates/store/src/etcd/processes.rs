//! Asks which processes of etcd are running.
//!
//! Nothing in etcd's API tells a restart from an election, but each member's `/metrics` says when
//! its process started.

use std::io::{self, Read};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use flate2::read::GzDecoder;
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::messages::Member;
use super::{EtcdAccess, tls};
use crate::StoreError;
use crate::url::Url;

/// One endpoint may be a load balancer, behind which it takes several tries to meet every member.
const LEAST_TRIES: usize = 9;
const ASK_NEXT_AFTER: Duration = Duration::from_millis(50);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// etcd 3.4 serves about 130 kB, and a tenth of that compressed.
const METRICS_LIMIT_BYTES: u64 = 8 << 20;

/// One life of one member of etcd.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Process {
    member: u64,
    started: String,
}

impl Process {
    pub fn is_same_member(&self, other: &Self) -> bool {
        self.member == other.member
    }

    /// A member with no leader is not part of the cluster that answers us, and does not count.
    fn from_metrics(metrics: &str) -> Option<Self> {
        let metric = |name: &str| {
            let mut lines = metrics.split_inclusive('\n');
            lines.find_map(|line| line.strip_prefix(name)?.strip_suffix('\n'))
        };
        let member = metric("etcd_server_id{server_id=\"")?.split('"').next()?;
        let member = u64::from_str_radix(member, 16).ok()?;
        let started = metric("process_start_time_seconds ")?.to_owned();
        (metric("etcd_server_has_leader ")? == "1").then_some(Self { member, started })
    }
}

/// Who answered a roll call.
pub(crate) struct Attendance {
    pub present: Vec<Process>,
    majority: usize,
}

impl Attendance {
    pub fn is_a_majority(&self) -> bool {
        self.present.len() >= self.majority
    }

    /// Fewer would not do: a member that was away while the others were restored rejoins them.
    pub fn has_a_majority_of(&self, process_ids: &[Process]) -> bool {
        self.present.iter().filter(|process| process_ids.contains(process)).count() >= self.majority
    }
}

pub(super) struct ProcessList {
    endpoints: Vec<String>,
    tls: Option<TlsConnector>,
    /// Each call begins at the next endpoint, so that a member that has restarted is soon met.
    calls: AtomicUsize,
}

impl ProcessList {
    pub fn new(url: &Url, access: &EtcdAccess) -> Result<Self, StoreError> {
        Ok(Self {
            endpoints: url.endpoints.clone(),
            tls: tls::connector(url, access, b"http/1.1")?,
            calls: AtomicUsize::new(ringsum_secure::random() as usize % url.endpoints.len()),
        })
    }

    pub async fn call(&self, voters: &[Member], process_ids: &[Process]) -> Attendance {
        let endpoints = self.endpoints_of(voters);
        let first = self.calls.fetch_add(1, Relaxed) % endpoints.len();
        let tries = endpoints.len().max(LEAST_TRIES);
        let mut unasked = endpoints.iter().copied().cycle().skip(first).take(tries);
        let ask =
            |endpoint| async move { timeout(ANSWER_TIMEOUT, self.ask(endpoint)).await.ok()?.ok()? };

        let mut attendance = Attendance { present: Vec::new(), majority: voters.len() / 2 + 1 };
        let mut asked =
            FuturesUnordered::from_iter(unasked.by_ref().take(attendance.majority).map(ask));
        while !attendance.has_a_majority_of(process_ids) && attendance.present.len() < voters.len()
        {
            let answer = match timeout(ASK_NEXT_AFTER, asked.next()).await {
                Ok(None) => break,
                answer => answer.ok().flatten().flatten(),
            };
            let new = answer.filter(|new: &Process| {
                voters.iter().any(|voter| voter.id == new.member)
                    && attendance.present.iter().all(|other| !other.is_same_member(new))
            });
            // Each try that does not bring a witness is replaced.
            if !new.as_ref().is_some_and(|new| process_ids.contains(new)) {
                asked.extend(unasked.next().map(ask));
            }
            attendance.present.extend(new);
        }
        attendance
    }

    /// Ours may be too few to reach a majority, and theirs may be out of our reach.
    fn endpoints_of<'a>(&'a self, voters: &'a [Member]) -> Vec<&'a str> {
        let mut endpoints = Vec::from_iter(self.endpoints.iter().map(String::as_str));
        if endpoints.len() < voters.len() {
            let urls = voters.iter().filter_map(|voter| voter.client_urls.first());
            endpoints.extend(urls.filter_map(|url| Some(url.split_once("://")?.1)));
        }
        endpoints
    }

    async fn ask(&self, endpoint: &str) -> io::Result<Option<Process>> {
        let metrics = match &self.tls {
            None => get_metrics(TcpStream::connect(endpoint).await?, endpoint).await?,
            Some(tls) => get_metrics(tls::connect(tls, endpoint).await?, endpoint).await?,
        };
        Ok(Process::from_metrics(&metrics))
    }
}

/// In HTTP/1.0 the answer is never chunked, and ends with the connection.
async fn get_metrics(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    host: &str,
) -> io::Result<String> {
    let request = format!("GET /metrics HTTP/1.0\r\nHost: {host}\r\nAccept-Encoding: gzip\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    stream.flush().await?;
    let mut answer = Vec::new();
    stream.take(METRICS_LIMIT_BYTES).read_to_end(&mut answer).await?;

    let header = answer.windows(4).position(|bytes| bytes == b"\r\n\r\n");
    let body = &answer[header.ok_or(io::ErrorKind::InvalidData)? + 4..];
    let unzipped = GzDecoder::new(body);
    match unzipped.header() {
        Some(_) => io::read_to_string(unzipped.take(METRICS_LIMIT_BYTES)),
        None => io::read_to_string(body),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const METRICS: &str = "etcd_server_has_leader 1\n\
        etcd_server_id{server_id=\"8e9e05c52164694d\"} 1\n\
        process_start_time_seconds 1.79907681734e+09\n";

    #[test]
    fn metrics_that_are_cut_short_or_show_no_leader_name_no_process() {
        assert!(Process::from_metrics(METRICS).is_some());
        assert_eq!(Process::from_metrics(&METRICS.replace("leader 1", "leader 0")), None);
        assert!((0..METRICS.len()).all(|end| Process::from_metrics(&METRICS[..end]).is_none()));
    }
}
