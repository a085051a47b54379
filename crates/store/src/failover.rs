//! Gets one answer from a store whose endpoints may be dead, silent or without a leader.
//!
//! A slow endpoint cannot be told from a silent one, and etcd sits for seven seconds on a request
//! that it has passed to a dead leader. So a request is not given up when it is late: a copy goes
//! to the next endpoint, and the first answer wins.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};

use crate::pool::Pool;
use crate::url::Url;
use crate::{CALL_TIMEOUT, StoreError};

/// The pause after a failure that will pass, such as an election.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Each call has a connection to itself, so this also bounds the sockets.
const CONCURRENT_CALLS: usize = 8;

/// Why one try at one endpoint failed.
pub(crate) enum Failure {
    /// Another try may succeed.
    Passing(String),
    /// None will until someone has mended the store.
    Lasting(String),
    /// None will at this endpoint, since one end does not take the other's certificate.
    Distrusted(String),
    /// None will.
    Denied(String),
}

/// How to reach one kind of store.
pub(crate) trait Dialer {
    type Connection: Send + 'static;
    /// How long a request may go unanswered before a copy is sent.
    const RESEND_AFTER: Duration;

    async fn dial(&self, endpoint: &str) -> Result<Self::Connection, Failure>;
}

pub(crate) struct Answer<T> {
    pub value: T,
    /// Whether the store may have received the request more than once.
    pub repeated: bool,
}

pub(crate) struct Failover<D: Dialer> {
    url: Url,
    dialer: D,
    pools: Vec<Pool<D::Connection>>,
    /// The endpoint that answered last. The first is random, to spread a fleet over them all.
    preferred: AtomicUsize,
    calls: Semaphore,
}

/// How far a try got.
enum Outcome<T> {
    NotConnected(Failure),
    Sent(Result<T, Failure>),
}

impl<D: Dialer> Failover<D> {
    pub fn new(url: &Url, dialer: D) -> Self {
        Self {
            url: url.clone(),
            dialer,
            pools: url.endpoints.iter().map(|_| Pool::new()).collect(),
            preferred: AtomicUsize::new(ringsum_secure::random() as usize % url.endpoints.len()),
            calls: Semaphore::new(CONCURRENT_CALLS),
        }
    }

    /// Runs `exchange`, which hands its connection back if it succeeds, until there is an answer.
    pub async fn call<T, F>(
        &self,
        exchange: impl Fn(D::Connection) -> F,
    ) -> Result<Answer<T>, StoreError>
    where
        F: Future<Output = Result<(D::Connection, T), Failure>>,
    {
        let mut reason = format!("no answer in {CALL_TIMEOUT:?}");
        let mut distrusted = BTreeMap::new();
        let race = self.race(&exchange, &mut reason, &mut distrusted);
        if let Ok(Some(outcome)) = timeout(CALL_TIMEOUT, race).await {
            return outcome;
        }
        let is_a_majority = 2 * distrusted.len() > self.pools.len();
        let unreachable = format!("cannot reach {}: {reason}", self.url);
        Err(match distrusted.pop_first() {
            Some((index, why)) if is_a_majority => self.denial(index, &why),
            Some((index, why)) => {
                let endpoint = &self.url.endpoints[index];
                StoreError::Unreachable(format!("{unreachable}; at {endpoint}: {why}"))
            }
            None => StoreError::Unreachable(unreachable),
        })
    }

    /// One try at one endpoint, which need not be in the URL. It has no timeout.
    pub async fn call_at<T, F>(
        &self,
        endpoint: &str,
        exchange: impl Fn(D::Connection) -> F,
    ) -> Option<T>
    where
        F: Future<Output = Result<(D::Connection, T), Failure>>,
    {
        let Some(index) = self.url.endpoints.iter().position(|ours| ours == endpoint) else {
            return Some(exchange(self.dial(endpoint).await.ok()?).await.ok()?.1);
        };
        match self.try_at(index, &exchange, &AtomicUsize::new(0)).await.1 {
            Outcome::Sent(outcome) => outcome.ok(),
            Outcome::NotConnected(_) => None,
        }
    }

    fn denial(&self, index: usize, why: &str) -> StoreError {
        StoreError::Denied(format!("the store at {}: {why}", self.url.endpoints[index]))
    }

    /// Returns `None` if no endpoint takes a connection. Leaves the failures in its arguments.
    async fn race<T, F>(
        &self,
        exchange: &impl Fn(D::Connection) -> F,
        reason: &mut String,
        distrusted: &mut BTreeMap<usize, String>,
    ) -> Option<Result<Answer<T>, StoreError>>
    where
        F: Future<Output = Result<(D::Connection, T), Failure>>,
    {
        let _permit = self.calls.acquire().await;
        let sent = AtomicUsize::new(0);
        let mut tries = FuturesUnordered::new();
        let mut next = self.preferred.load(Relaxed);
        let mut next_at = None;
        let mut refusals_in_a_row = 0;
        loop {
            if next_at.is_none_or(|at| at <= Instant::now()) {
                tries.push(self.try_at(next, exchange, &sent));
                next = (next + 1) % self.pools.len();
                next_at = Some(Instant::now() + D::RESEND_AFTER);
            }
            let (index, outcome) = tokio::select! {
                Some(ended) = tries.next() => ended,
                () = sleep_until(next_at?) => continue,
            };
            let (failure, refusals) = match outcome {
                Outcome::Sent(Ok(value)) => {
                    self.preferred.store(index, Relaxed);
                    return Some(Ok(Answer { value, repeated: sent.load(Relaxed) > 1 }));
                }
                Outcome::Sent(Err(failure)) => (failure, 0),
                Outcome::NotConnected(failure) => (failure, refusals_in_a_row + 1),
            };
            refusals_in_a_row = refusals;
            match failure {
                Failure::Passing(why) => *reason = why,
                Failure::Lasting(why) => {
                    *reason = why;
                    return None;
                }
                Failure::Distrusted(why) => {
                    distrusted.insert(index, why);
                    if distrusted.len() == self.pools.len() {
                        return None;
                    }
                }
                Failure::Denied(why) => return Some(Err(self.denial(index, &why))),
            }
            if tries.is_empty() {
                if refusals_in_a_row >= self.pools.len() {
                    return None;
                }
                next_at = Some(Instant::now() + RETRY_PAUSE);
            }
        }
    }

    async fn dial(&self, endpoint: &str) -> Result<D::Connection, Failure> {
        self.url.check(endpoint).await?;
        self.dialer.dial(endpoint).await
    }

    async fn try_at<T, F>(
        &self,
        index: usize,
        exchange: &impl Fn(D::Connection) -> F,
        sent: &AtomicUsize,
    ) -> (usize, Outcome<T>)
    where
        F: Future<Output = Result<(D::Connection, T), Failure>>,
    {
        let pool = &self.pools[index];
        let connection = match pool.take() {
            Some(connection) => connection,
            None => match self.dial(&self.url.endpoints[index]).await {
                Ok(connection) => connection,
                Err(failure) => return (index, Outcome::NotConnected(failure)),
            },
        };
        sent.fetch_add(1, Relaxed);
        let outcome = exchange(connection).await.map(|(connection, value)| {
            pool.give_back(connection);
            value
        });
        if outcome.is_err() {
            // Whatever broke this connection has probably broken its siblings.
            pool.clear();
        }
        (index, Outcome::Sent(outcome))
    }
}
