//! Gives a job the operator's word that some of its workers are dead, and waits for what comes of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::stream::{self, StreamExt};
use ringsum_protocol::{Peer, View, say_gone, some_of};
use ringsum_store::StoreError;
use tokio::time::sleep;

use crate::desk::Answer;
use crate::registry::Registry;
use crate::rpc::{Request, Response, RpcClient, first_response, shuffled};

const CALLS_AT_ONCE: usize = 512;
const MEMBERS_TRIED: usize = 8;
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Word<'a> {
    pub registry: &'a Registry,
    pub rpc: &'a RpcClient,
    pub workers: &'a [String],
    pub hosts: &'a [String],
}

impl Word<'_> {
    /// A word that has been stored stands, even if no ring has followed it within `limit`.
    pub async fn give(&self, limit: Duration) -> Result<Answer, StoreError> {
        let said = match self.store().await? {
            Ok(said) => said,
            Err(why) => return Ok(Err(format!("nothing has changed: {why}"))),
        };
        let mut named =
            Vec::from_iter(said.workers().filter(|it| self.names(it)).map(|it| &it.name));
        named.sort();
        let (named, began) = (some_of(&named), Instant::now());
        loop {
            match self.view_of_the_rest(&said).await {
                Some(next) if next.ring.number > said.ring.number && !next.is_short() => {
                    let (members, workers) = (next.members.len(), next.quorum.workers);
                    let has_ignored = said.said_gone.iter().any(|&it| next.rank_of(it).is_some());
                    return Ok(match has_ignored {
                        true => Err(format!("some of {named} are alive, and stay in the ring")),
                        false => Ok(format!(
                            "the job goes on without {named}, on {members} of {workers} workers"
                        )),
                    });
                }
                _ if began.elapsed() < limit => sleep(LOOK_EVERY).await,
                _ => {
                    return Ok(Err(format!(
                        "the store has the word on {named}, but no ring has followed. More workers \
                         may be missing, or min_workers too high: `ringsum status` says which"
                    )));
                }
            }
        }
    }

    fn names(&self, worker: &Peer) -> bool {
        self.workers.contains(&worker.name) || self.hosts.contains(&worker.host)
    }

    /// An earlier word is kept, for those that are still silent.
    async fn store(&self) -> Result<Result<View, String>, StoreError> {
        let mut silent = BTreeSet::new();
        loop {
            let stored = self.registry.view().await?;
            let view = match say_gone(&stored, |it| self.names(it)).map(|_| stored.view.as_ref()) {
                Ok(view) => view.expect("it names a worker"),
                Err(why) => return Ok(Err(why.to_string())),
            };
            let is_said = |it: &&Peer| self.names(it) || view.said_gone.contains(&it.incarnation);
            let unchecked = view.workers().filter(|it| !silent.contains(&it.incarnation));
            let ask = |worker| async move { (worker, self.rpc.reaches(worker).await) };
            let calls = Vec::from_iter(unchecked.filter(is_said).map(ask));
            let answers: Vec<_> =
                stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).collect().await;
            let alive = answers.iter().filter(|(worker, answers)| *answers && self.names(worker));
            if let alive @ [_, ..] = &Vec::from_iter(alive.map(|(it, _)| &it.name))[..] {
                return Ok(Err(format!("{} can be reached, so drain or end it", some_of(alive))));
            }
            silent.extend(answers.iter().filter(|it| !it.1).map(|(it, _)| it.incarnation));
            match say_gone(&stored, |it| silent.contains(&it.incarnation)) {
                Ok(said) if self.registry.swap_view(stored.version, &said).await? => {
                    return Ok(Ok(said));
                }
                Ok(_) => {}
                Err(why) => return Ok(Err(why.to_string())),
            }
        }
    }

    /// Unlike the store's, it has taken effect.
    async fn view_of_the_rest(&self, said: &View) -> Option<Arc<View>> {
        let members = shuffled(said, &self.rpc.identity.me).into_iter();
        let rest = members.filter(|it| !said.said_gone.contains(&it.incarnation));
        let ask = |member| async move {
            match self.rpc.call(member, &Request::View).await {
                Ok(Response::View(view)) if view.run == said.run => Some(view),
                _ => None,
            }
        };
        first_response(rest.take(MEMBERS_TRIED).collect(), ask).await
    }
}
