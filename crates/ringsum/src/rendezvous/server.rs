//! Answers the requests to a worker that has yet to find its job.

use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use ringsum_protocol::View;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::roster::Roster;
use crate::net::{Acceptor, Inbound, Purpose};
use crate::rpc::{Request, Response, RpcClient, answer, next_request};

pub struct RendezvousServer {
    pub roster: Mutex<Roster>,
    /// Wakes the host when the roster is full.
    pub full: Notify,
    workers: usize,
    /// Members that have opened links to us.
    linked: Mutex<Vec<Inbound>>,
    newly_linked: Notify,
}

impl RendezvousServer {
    pub fn new(roster: Roster, workers: usize) -> Arc<Self> {
        let (full, linked, newly_linked) = Default::default();
        Arc::new(Self { roster: Mutex::new(roster), full, workers, linked, newly_linked })
    }

    pub async fn accept_connections(self: &Arc<Self>, acceptor: &mut Acceptor) -> Infallible {
        let mut calls = JoinSet::new();
        loop {
            let inbound = acceptor.next().await;
            while calls.try_join_next().is_some() {}
            if inbound.purpose == Purpose::Link {
                self.linked.lock().push(inbound);
                self.newly_linked.notify_one();
            } else {
                calls.spawn(self.clone().serve(inbound));
            }
        }
    }

    /// Ends when the caller has gone.
    async fn serve(self: Arc<Self>, mut caller: Inbound) -> Option<()> {
        loop {
            let reply = match next_request(&mut caller.stream).await? {
                Request::Enrol { leftover, fingerprint, replaces }
                    if self.roster.lock().hosting =>
                {
                    self.roster.lock().enrol(&caller.worker, leftover, fingerprint, replaces)
                }
                Request::Status => self.roster.lock().status(self.workers),
                _ => Response::Later,
            };
            answer(&mut caller.stream, &reply).await?;
            // The host may have yet to enrol itself.
            if matches!(reply, Response::Enrolled { present, .. } if present + 1 >= self.workers) {
                self.full.notify_one();
            }
        }
    }

    /// A member that opens a link to us has a view that admits us. It spreads so from the host.
    pub async fn hear_from_members(&self, rpc: &RpcClient) -> Arc<View> {
        loop {
            self.newly_linked.notified().await;
            let member = self.linked.lock().last().map(|inbound| inbound.worker.clone());
            if let Some(member) = member
                && let Ok(Response::View(view)) = rpc.call(&member, &Request::View).await
            {
                return view;
            }
        }
    }

    pub fn take_links(&self) -> Vec<Inbound> {
        std::mem::take(&mut self.linked.lock())
    }
}
