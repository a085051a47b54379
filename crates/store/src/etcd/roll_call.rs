//! Asks which processes of etcd are running.
//!
//! Nothing in etcd's API tells a restart from an election, but each member's `/metrics` says when
//! its process started.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::{EtcdAccess, tls};
use crate::StoreError;
use crate::url::Url;

/// One endpoint may be a load balancer, behind which it takes several tries to meet every member.
const LEAST_TRIES: usize = 9;
const ASK_NEXT_AFTER: Duration = Duration::from_millis(50);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// etcd 3.4 serves about 130 kB.
const METRICS_LIMIT_BYTES: u64 = 8 << 20;

/// One life of one member of etcd.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Process {
    member: String,
    started: String,
}

impl Process {
    /// A member with no leader is not part of the cluster that answers us, and does not count.
    fn from_metrics(metrics: &str) -> Option<Self> {
        let metric = |name: &str| {
            let mut lines = metrics.split_inclusive('\n');
            lines.find_map(|line| line.strip_prefix(name)?.strip_suffix('\n'))
        };
        let member = metric("etcd_server_id{server_id=\"")?.split('"').next()?.to_owned();
        let started = metric("process_start_time_seconds ")?.to_owned();
        (metric("etcd_server_has_leader ")? == "1").then_some(Self { member, started })
    }
}

pub(super) struct RollCall {
    endpoints: Vec<String>,
    tls: Option<TlsConnector>,
    /// Each call begins at the next endpoint, so that a member that has restarted is soon met.
    calls: AtomicUsize,
}

impl RollCall {
    pub fn new(url: &Url, access: &EtcdAccess) -> Result<Self, StoreError> {
        Ok(Self {
            endpoints: url.endpoints.clone(),
            tls: tls::connector(url, access, b"http/1.1")?,
            calls: AtomicUsize::new(ringsum_secure::random() as usize % url.endpoints.len()),
        })
    }

    /// The processes that answer, up to the first that is one of those `sought`.
    pub async fn call(&self, sought: &[Process]) -> Vec<Process> {
        let first = self.calls.fetch_add(1, Relaxed) % self.endpoints.len();
        let tries = self.endpoints.len().max(LEAST_TRIES);
        let mut unasked = self.endpoints.iter().cycle().skip(first).take(tries);
        let (mut asked, mut present) = (FuturesUnordered::new(), Vec::new());
        loop {
            asked
                .extend(unasked.next().map(|endpoint| timeout(ANSWER_TIMEOUT, self.ask(endpoint))));
            let answer = tokio::select! {
                answer = asked.next() => answer,
                () = sleep(ASK_NEXT_AFTER) => continue,
            };
            match answer {
                None => return present,
                Some(Ok(Ok(Some(process)))) if !present.contains(&process) => present.push(process),
                Some(_) => {}
            }
            if present.last().is_some_and(|process| sought.contains(process)) {
                return present;
            }
        }
    }

    async fn ask(&self, endpoint: &str) -> io::Result<Option<Process>> {
        let metrics = match &self.tls {
            None => get_metrics(TcpStream::connect(endpoint).await?, endpoint).await?,
            Some(tls) => get_metrics(tls::connect(tls, endpoint).await?, endpoint).await?,
        };
        Ok(Process::from_metrics(&String::from_utf8_lossy(&metrics)))
    }
}

/// In HTTP/1.0 the answer is never chunked, and ends with the connection.
async fn get_metrics(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    host: &str,
) -> io::Result<Vec<u8>> {
    stream.write_all(format!("GET /metrics HTTP/1.0\r\nHost: {host}\r\n\r\n").as_bytes()).await?;
    stream.flush().await?;
    let mut answer = Vec::new();
    stream.take(METRICS_LIMIT_BYTES).read_to_end(&mut answer).await?;
    Ok(answer)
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
