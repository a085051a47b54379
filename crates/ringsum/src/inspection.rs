//! Fetches workers' stacks and timelines, for a command.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::stream::{self, StreamExt};
use ringsum_protocol::Peer;
use ringsum_secure::random;
use ringsum_store::StoreError;
use tokio::time::sleep;

use crate::Observer;
use crate::observer::CALLS_AT_ONCE;
use crate::rpc::{Request, Response};
use crate::timeline::{Span, Trace};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// By worker: its answer, or why there is none.
pub type Answers<T> = BTreeMap<String, Result<T, String>>;

impl Observer {
    /// Of those workers, or else of all that may still run. One that hangs has often been evicted.
    pub async fn stacks(&self, workers: &[String]) -> Result<Answers<String>, StoreError> {
        let Some(view) = self.registry.inspect_view().await?.view else {
            return Ok(Answers::new());
        };
        let absent = view.absent.iter().filter(|it| it.reason.may_return()).map(|it| &it.worker);
        let peers = view.members.iter().map(|it| &it.worker).chain(absent);
        let peers = peers.filter(|it| workers.is_empty() || workers.contains(&it.name));
        let ask = async |peer: &Peer| match self.ask(peer, Request::Stacks).await? {
            Response::Stacks(text) => Ok(text),
            _ => Err("it has yet to join".to_owned()),
        };
        Ok(ask_all(peers.collect(), ask).await)
    }

    /// Every member's next `rounds`, with the chunks of `in_full`. Times count from this call, on
    /// this machine's clock, so each worker's are late by its answer's way here.
    pub async fn trace(
        &self,
        rounds: usize,
        in_full: &[String],
        limit: Duration,
    ) -> Result<Answers<Vec<Span>>, StoreError> {
        let Some(view) = self.registry.inspect_view().await?.view else {
            return Ok(Answers::new());
        };
        let peers = Vec::from_iter(view.members.iter().map(|it| &it.worker));
        let (origin, id) = (Instant::now(), random());
        let start = async |peer: &Peer| {
            let trace = Trace { id, rounds, has_chunks: in_full.contains(&peer.name) };
            match self.ask(peer, Request::StartTrace(trace)).await? {
                Response::Done => Ok(origin.elapsed().as_secs_f64()),
                _ => Err("its script is recording a timeline".to_owned()),
            }
        };
        let starts = ask_all(peers.clone(), start).await;
        let fetch = async |peer: &Peer| {
            let start = starts[&peer.name].clone()?;
            loop {
                if let Response::Trace(mut spans) = self.ask(peer, Request::FetchTrace(id)).await? {
                    spans.iter_mut().for_each(|span| span.3 += start);
                    return Ok(spans);
                }
                if origin.elapsed() > limit {
                    return Err(format!("it has not made {rounds} steps in {limit:?}"));
                }
                sleep(LOOK_EVERY).await;
            }
        };
        Ok(ask_all(peers, fetch).await)
    }

    async fn ask(&self, peer: &Peer, request: Request) -> Result<Response, String> {
        self.rpc.call(peer, &request).await.map_err(|error| error.to_string())
    }
}

async fn ask_all<'a, T, F: Future<Output = Result<T, String>>>(
    peers: Vec<&'a Peer>,
    ask: impl Fn(&'a Peer) -> F,
) -> Answers<T> {
    let calls = Vec::from_iter(peers.into_iter().map(|peer| {
        let answer = ask(peer);
        async move { (peer.name.clone(), answer.await) }
    }));
    stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).collect().await
}
