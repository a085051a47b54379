//! Asks which processes of etcd are running.
//!
//! Nothing in etcd's API tells a restart from an election, but each member's `/metrics` says when
//! its process started.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use flate2::read::GzDecoder;
use futures_util::stream::{FuturesUnordered, StreamExt};
use http_body_util::{BodyExt, Limited};
use hyper::Request;
use hyper::client::conn::http1;
use hyper::header::{ACCEPT_ENCODING, CONTENT_ENCODING, HOST};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use prometheus_parse::{Scrape, Value};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::messages::Member;
use super::{EtcdAccess, Usage, tls};
use crate::StoreError;
use crate::url::Url;

/// One endpoint may be a load balancer, behind which it takes several tries to meet every member.
const LEAST_TRIES: usize = 9;
const ASK_NEXT_AFTER: Duration = Duration::from_millis(50);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// etcd 3.4 serves about 130 kB, and a tenth of that compressed.
const METRICS_LIMIT_BYTES: usize = 8 << 20;
/// No member is started, witnessed, restored and started again within so short a time.
const MOST_DRIFT_MS: u64 = 2000;
/// It has a line for each other member that this one has ever been connected to.
const PEERS: &str = "etcd_network_active_peers{";
const WANTED: [&str; 3] =
    ["etcd_server_id", "process_start_time_seconds", "etcd_server_has_leader"];

/// One life of one member of etcd.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Process {
    member: u64,
    started_ms: u64,
}

impl PartialEq for Process {
    /// etcd adds its age to the time of boot, which is in whole seconds, and moves with the clock.
    fn eq(&self, other: &Self) -> bool {
        let drift_ms = self.started_ms.abs_diff(other.started_ms);
        self.member == other.member && drift_ms <= MOST_DRIFT_MS + 1 && (drift_ms + 1) % 1000 <= 2
    }
}

impl Process {
    pub fn is_same_member(&self, other: &Self) -> bool {
        self.member == other.member
    }

    fn succeeds(&self, other: &Self) -> bool {
        self.is_same_member(other) && self.started_ms > other.started_ms
    }

    /// A member with no leader is not part of the cluster that answers us, and does not count.
    fn from_metrics(metrics: &str) -> Option<Self> {
        // A line that was cut short could pass for another start time.
        let lines = metrics.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'));
        let wanted = lines.filter(|line| WANTED.iter().any(|name| line.starts_with(name)));
        let samples = Scrape::parse(wanted.map(|line| Ok(line.to_owned()))).ok()?.samples;
        let [id, started, has_leader] =
            WANTED.map(|name| samples.iter().find(|sample| sample.metric == name));
        let member = u64::from_str_radix(id?.labels.get("server_id")?, 16).ok()?;
        let Value::Untyped(started_s) = started?.value else { return None };
        let process = Self { member, started_ms: (1e3 * started_s) as u64 };
        (has_leader?.value == Value::Untyped(1.0)).then_some(process)
    }
}

/// The processes that answered.
pub(crate) struct LiveProcesses {
    pub present: Vec<Process>,
    /// Of other members. They answered an earlier call too late, and so may have ended since.
    pub late: Vec<Process>,
    majority: usize,
}

impl LiveProcesses {
    pub fn is_a_majority(&self) -> bool {
        self.present.len() >= self.majority
    }

    /// Fewer would not do: a member that was away while the others were restored rejoins them.
    pub fn has_a_majority_of(&self, process_ids: &[Process]) -> bool {
        self.present.iter().filter(|process| process_ids.contains(process)).count() >= self.majority
    }
}

pub(super) struct ProcessList {
    url: Url,
    tls: Option<TlsConnector>,
    metrics_port: Option<u16>,
    /// Whether any member has served its metrics, and whether any has failed to.
    has_served: AtomicBool,
    has_failed: AtomicBool,
    /// Each call begins at the next endpoint, so that a member that has restarted is soon met.
    calls: AtomicUsize,
    /// By member, the answers that came after their call had ended.
    late: Mutex<BTreeMap<u64, Process>>,
    /// As the member that answered last has it.
    pub usage: Mutex<Option<Usage>>,
}

impl ProcessList {
    pub fn new(url: &Url, access: &EtcdAccess) -> Result<Self, StoreError> {
        let metrics_port = access.metrics_port.as_ref().map(|port| {
            let why = format!("RINGSUM_ETCD_METRICS_PORT is {port}, and must be a port's number");
            port.parse().map_err(|_| StoreError::BadUrl(why))
        });
        Ok(Self {
            url: url.clone(),
            metrics_port: metrics_port.transpose()?,
            has_served: AtomicBool::new(false),
            has_failed: AtomicBool::new(false),
            tls: tls::connector(url, access, b"http/1.1")?,
            calls: AtomicUsize::new(ringsum_secure::random() as usize % url.endpoints.len()),
            late: Mutex::default(),
            usage: Mutex::default(),
        })
    }

    /// With no `voters`, there are as many as our endpoints, or as any member knows of.
    /// An endpoint that does not `agree` is taken for silent.
    pub async fn call<F: Future<Output = bool> + Send + 'static>(
        self: &Arc<Self>,
        voters: &[Member],
        process_ids: &[Process],
        agrees: impl Fn(String) -> F,
    ) -> LiveProcesses {
        let endpoints = self.endpoints_of(voters);
        let first = self.calls.fetch_add(1, Relaxed) % endpoints.len();
        let tries = endpoints.len().max(LEAST_TRIES);
        let mut unasked = endpoints.iter().copied().cycle().skip(first).take(tries);
        let ask = |endpoint: &str| {
            let (list, endpoint) = (self.clone(), endpoint.to_owned());
            let agrees = agrees(endpoint.clone());
            // In this order, a process that we know from before is the one that has agreed.
            let answer = async move {
                let answer = agrees.await.then(|| list.ask(&endpoint))?.await;
                list.has_failed.fetch_or(answer.is_none(), Relaxed);
                answer
            };
            async move { timeout(ANSWER_TIMEOUT, answer).await.ok()? }
        };
        let is_another_voter = |new: &Process, present: &[Process]| {
            (voters.is_empty() || voters.iter().any(|voter| voter.id == new.member))
                && present.iter().all(|other| !other.is_same_member(new))
        };

        let mut members = if voters.is_empty() { endpoints.len() } else { voters.len() };
        let mut live =
            LiveProcesses { present: Vec::new(), late: Vec::new(), majority: members / 2 + 1 };
        let mut asked = FuturesUnordered::from_iter(unasked.by_ref().take(live.majority).map(ask));
        while !live.has_a_majority_of(process_ids) && live.present.len() < members {
            let answer = match timeout(ASK_NEXT_AFTER, asked.next()).await {
                Ok(None) => break,
                answer => answer.ok().flatten().flatten(),
            };
            if let Some((_, peers)) = answer.as_ref().filter(|_| voters.is_empty()) {
                members = members.max(peers + 1);
                live.majority = members / 2 + 1;
            }
            let new = answer
                .map(|(process, _)| process)
                .filter(|new| is_another_voter(new, &live.present));
            // Each try that does not bring one of `process_ids` is replaced.
            if !new.as_ref().is_some_and(|new| process_ids.contains(new)) {
                asked.extend(unasked.next().map(ask));
            }
            live.present.extend(new);
        }

        live.late.extend(std::mem::take(&mut *self.late.lock()).into_values().filter(|late| {
            is_another_voter(late, &live.present) && !process_ids.iter().any(|it| it.succeeds(late))
        }));
        // Or a member that is always the last to answer would never be met after its restart.
        let list = self.clone();
        tokio::spawn(async move {
            while let Some(answer) = asked.next().await {
                list.late.lock().extend(answer.map(|(process, _)| (process.member, process)));
            }
        });
        live
    }

    /// Whether members have answered our calls, and none has ever served its metrics.
    pub fn lacks_metrics(&self) -> bool {
        self.has_failed.load(Relaxed) && !self.has_served.load(Relaxed)
    }

    pub async fn look_at_usage(&self) {
        let endpoints = &self.url.endpoints;
        self.ask(&endpoints[self.calls.fetch_add(1, Relaxed) % endpoints.len()]).await;
    }

    /// Ours may be too few to reach a majority, and theirs may be out of our reach.
    fn endpoints_of<'a>(&'a self, voters: &'a [Member]) -> Vec<&'a str> {
        let mut endpoints = Vec::from_iter(self.url.endpoints.iter().map(String::as_str));
        if endpoints.len() < voters.len() {
            let urls = voters.iter().filter_map(|voter| voter.client_ur_ls.first());
            endpoints.extend(urls.filter_map(|url| Some(url.split_once("://")?.1)));
        }
        endpoints
    }

    /// The process there, and how many other members it knows of.
    async fn ask(&self, endpoint: &str) -> Option<(Process, usize)> {
        let endpoint = &match self.metrics_port {
            Some(port) => format!("{}:{port}", endpoint.rsplit_once(':')?.0),
            None => endpoint.to_owned(),
        };
        self.url.check(endpoint).await.ok()?;
        let plain = async || get_metrics(TcpStream::connect(endpoint).await.ok()?, endpoint).await;
        let metrics = match &self.tls {
            None => plain().await?,
            Some(tls) => match tls::connect(tls, endpoint).await {
                Ok(stream) => get_metrics(stream, endpoint).await?,
                // A port of its own has a scheme of its own, which is often plain HTTP.
                Err(_) if self.metrics_port.is_some() => plain().await?,
                Err(_) => return None,
            },
        };
        self.has_served.fetch_or(WANTED.iter().all(|name| metrics.contains(name)), Relaxed);
        *self.usage.lock() = Usage::from_metrics(&metrics);
        let peers = metrics.lines().filter(|line| line.starts_with(PEERS)).count();
        Some((Process::from_metrics(&metrics)?, peers))
    }
}

async fn get_metrics(stream: impl AsyncRead + AsyncWrite + Unpin, host: &str) -> Option<String> {
    let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await.ok()?;
    let request = Request::get("/metrics").header(HOST, host).header(ACCEPT_ENCODING, "gzip");
    let fetch = async move {
        let response = sender.send_request(request.body(String::new()).ok()?).await.ok()?;
        let is_zipped = response.headers().contains_key(CONTENT_ENCODING);
        let body = Limited::new(response.into_body(), METRICS_LIMIT_BYTES).collect().await.ok()?;
        let body = &body.to_bytes()[..];
        match is_zipped {
            true => io::read_to_string(GzDecoder::new(body).take(METRICS_LIMIT_BYTES as u64)).ok(),
            false => io::read_to_string(body).ok(),
        }
    };
    // The connection ends when `fetch` does, and lets go of its sender.
    tokio::join!(fetch, connection).0
}

#[cfg(test)]
mod tests {
    use super::*;

    const METRICS: &str = "etcd_server_has_leader 1\n\
        etcd_server_id{server_id=\"8e9e05c52164694d\"} 1\n\
        process_start_time_seconds 1.79907681734e+09\n";

    #[test]
    fn a_start_time_that_drifts_with_the_clock_is_no_restart() {
        let at = |end| Process::from_metrics(&METRICS.replace("1734e", end)).unwrap();
        let same = ["1834e", "1534e", "1835e", "1790e", "2034e"].map(|end| at(end) == at("1734e"));
        assert_eq!(same, [true, true, false, false, false]);
    }

    #[test]
    fn metrics_that_are_cut_short_or_show_no_leader_name_no_process() {
        assert!(Process::from_metrics(METRICS).is_some());
        assert_eq!(Process::from_metrics(&METRICS.replace("leader 1", "leader 0")), None);
        assert!((0..METRICS.len()).all(|end| Process::from_metrics(&METRICS[..end]).is_none()));
    }
}
