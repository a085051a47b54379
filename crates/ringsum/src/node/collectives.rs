//! Carries the messages of [`ringsum_protocol::collective`], as calls.

use std::time::Duration;

use ringsum_protocol::collective::{Key, Message, Wait};
use ringsum_protocol::transfer::Unreachable;
use ringsum_protocol::{Incarnation, Launch, Peer, View};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Node, State};
use crate::net::DialError;
use crate::rpc::{Request, Response, RpcClient, all_responses, first_response, shuffled};

const MEMBERS_TRIED: usize = 8;
/// For the other members' set-up logs, once one has come.
const LOG_GRACE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub enum CollectiveRequest {
    Message(Message),
    Query(Key, Wait),
    /// From the root, to an evicted worker.
    Report(Vec<Key>),
    /// Of the caller, which does not want that of a worker that Slurm has given up on.
    SetUpLog(Launch),
}

/// The caller's record of the collectives before the first step, for workers that come later.
#[derive(Serialize, Deserialize)]
pub struct SetUpLog {
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// The caller has made a step, so it will add no more.
    pub is_complete: bool,
}

impl State {
    pub(super) fn serve_collective(
        &mut self,
        from: Incarnation,
        request: CollectiveRequest,
        now: Duration,
    ) -> Response {
        let response = match request {
            CollectiveRequest::Message(message) => {
                self.worker.receive_collective(from, message, now);
                Some(Response::Done)
            }
            CollectiveRequest::Query(key, wait) => {
                let collectives = self.worker.collectives_mut();
                let answer = collectives.query(key, wait, now);
                answer.map(|answer| Response::Collective(answer, collectives.answers_after(key)))
            }
            CollectiveRequest::Report(keys) => Some(Response::Report(self.worker.report(&keys))),
            CollectiveRequest::SetUpLog(_) => self.set_up_log.clone().map(|bytes| {
                Response::SetUpLog(SetUpLog { bytes, is_complete: self.worker.seen().round > 0 })
            }),
        };
        response.unwrap_or(Response::Later)
    }
}

impl Node {
    pub(super) async fn send_collective(&self, to: Peer, message: Message) {
        let id = message.id();
        let request = Request::Collective(CollectiveRequest::Message(message));
        let timed_out = matches!(self.rpc.call(&to, &request).await, Err(DialError::Silent));
        self.update(|state, now| state.worker.collective_sent(to.incarnation, id, timed_out, now));
    }

    pub(super) async fn call_absentee(&self, peer: Peer, keys: Vec<Key>) {
        let request = Request::Collective(CollectiveRequest::Report(keys));
        let report = match self.rpc.call(&peer, &request).await {
            Ok(Response::Report(report)) => Ok(report),
            Err(DialError::Gone) => Err(Unreachable::Gone),
            _ => Err(Unreachable::Silent),
        };
        self.update(|state, now| state.worker.absentee_reported(peer.incarnation, report, now));
    }

    pub(super) async fn query_collectives(&self, keys: Vec<(Key, Wait)>) {
        let view = self.state.lock().worker.consensus().view().clone();
        for (key, wait) in keys {
            let asking = ask_members(&self.rpc, &view, move || CollectiveRequest::Query(key, wait));
            // The view may be out of date, and all whom we ask silent.
            let asked = timeout(self.config.dial_timeout(), asking).await;
            if let Ok(Some(Response::Collective(answer, later))) = asked {
                self.update(|state, _| {
                    state.worker.collectives_mut().learn(key, answer);
                    state.worker.collectives_mut().learn_ahead(later);
                });
            }
        }
        self.update(|state, now| state.worker.collectives_queried(now));
    }
}

/// The set-up logs of several members of `view`, since any one may lag.
pub async fn fetch_set_up_log(rpc: &RpcClient, view: &View, launch: Launch) -> Vec<SetUpLog> {
    let request = &Request::Collective(CollectiveRequest::SetUpLog(launch));
    let members = shuffled(view, &rpc.identity.me).into_iter().take(MEMBERS_TRIED).collect();
    all_responses(members, LOG_GRACE, |member| async move {
        match rpc.call(member, request).await {
            Ok(Response::SetUpLog(log)) => Some(log),
            _ => None,
        }
    })
    .await
}

async fn ask_members(
    rpc: &RpcClient,
    view: &View,
    request: impl Fn() -> CollectiveRequest,
) -> Option<Response> {
    let request = &Request::Collective(request());
    let members = shuffled(view, &rpc.identity.me).into_iter().take(MEMBERS_TRIED).collect();
    first_response(members, |member| async move {
        rpc.call(member, request).await.ok().filter(|response| !matches!(response, Response::Later))
    })
    .await
}
