//! Carries the messages of [`ringsum_protocol::collective`], as calls, and keeps its time.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::collective::{Collectives, Key, Limits, Message, Progress, Wait};
use ringsum_protocol::{Incarnation, Peer, Timing, View};
use serde::{Deserialize, Serialize};

use super::{Node, State};
use crate::config::Config;
use crate::net::DialError;
use crate::rpc::{Request, Response, RpcClient, first_response, shuffled};

const KEPT_BYTES: usize = 64 << 20;
/// How often we look at what the caller is doing, while a collective is under way.
const POLL_EVERY: Duration = Duration::from_millis(20);
/// How often the root calls an evicted worker, while no collective waits for it.
const CALL_ABSENTEE_EVERY: Duration = Duration::from_millis(200);
const MEMBERS_TRIED: usize = 8;

#[derive(Serialize, Deserialize)]
pub enum CollectiveRequest {
    Message(Message),
    Query(Key, Wait),
    /// From the root, to an evicted worker.
    Report(Vec<Key>),
    SetUpLog,
}

/// The caller's record of the collectives before the first step, for workers that come later.
#[derive(Serialize, Deserialize)]
pub struct SetUpLog {
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// The caller has made a step, so it will add no more.
    pub is_complete: bool,
}

pub struct CollectiveDriver {
    pub machine: Collectives,
    pub set_up_log: Option<Vec<u8>>,
    /// So that retransmissions do not pile up behind a slow link or a frozen worker. With each,
    /// whether it is a decision.
    in_flight: HashMap<(Incarnation, MessageId), bool>,
    /// The evicted workers that a task is calling.
    called: HashSet<Incarnation>,
    is_polling: bool,
}

type MessageId = (Key, u32, usize, u8);

impl CollectiveDriver {
    pub fn new(config: &Config, me: &Peer, view: &Arc<View>) -> Self {
        let Timing { step_timeout, heartbeat_timeout, .. } = config.timing;
        let limits = Limits { step_timeout, heartbeat_timeout, kept_bytes: KEPT_BYTES };
        let machine = Collectives::new(me.clone(), view.clone(), limits);
        let (in_flight, called) = Default::default();
        Self { machine, set_up_log: None, in_flight, called, is_polling: false }
    }

    pub fn is_passing_on_a_decision(&self) -> bool {
        self.in_flight.values().any(|&is_decision| is_decision)
    }
}

impl State {
    fn progress(&self) -> Progress {
        match &self.submission {
            _ if self.worker.is_leaving() => Progress::Away,
            _ if self.catch_up.needs_snapshot() && !self.transfer.machine.is_founding() => {
                Progress::Away
            }
            Some(submission) if submission.finished.is_some() => {
                Progress::Awaiting(submission.round)
            }
            Some(submission) => Progress::HandingIn(submission.round),
            None => Progress::Before(self.seen.round),
        }
    }
}

impl Node {
    pub(super) fn serve_collective(
        &self,
        state: &mut State,
        from: Incarnation,
        request: CollectiveRequest,
    ) -> Response {
        let progress = state.progress();
        let CollectiveDriver { machine, set_up_log, .. } = &mut state.collectives;
        let response = match request {
            CollectiveRequest::Message(message) => {
                machine.receive(from, message, self.now());
                Some(Response::Done)
            }
            CollectiveRequest::Query(key, wait) => {
                machine.query(key, wait, self.now()).map(Response::Collective)
            }
            CollectiveRequest::Report(keys) => {
                Some(Response::Report(machine.report(&keys, progress)))
            }
            CollectiveRequest::SetUpLog => set_up_log.clone().map(|bytes| {
                Response::SetUpLog(SetUpLog { bytes, is_complete: state.seen.round > 0 })
            }),
        };
        self.drive_collectives(state);
        self.news.notify_all();
        response.unwrap_or(Response::Later)
    }

    /// Sends what is due. Call it after any change to the machine.
    pub fn drive_collectives(&self, state: &mut State) {
        let progress = state.progress();
        let driver = &mut state.collectives;
        for (to, message) in driver.machine.poll(progress, self.now()) {
            if driver
                .in_flight
                .insert((to.incarnation, message.id()), message.is_decision())
                .is_none()
            {
                self.spawn(|node| async move { node.send_collective(to, message).await });
            }
        }
        for absentee in driver.machine.absentees() {
            if driver.called.insert(absentee.incarnation) {
                let absentee = absentee.clone();
                self.spawn(|node| async move { node.call_absentee(absentee).await });
            }
        }
        if driver.machine.is_active() && !std::mem::replace(&mut driver.is_polling, true) {
            self.spawn(|node| async move { node.poll_collectives().await });
        }
    }

    async fn send_collective(&self, to: Peer, message: Message) {
        let (id, is_decision) = ((to.incarnation, message.id()), message.is_decision());
        let request = Request::Collective(CollectiveRequest::Message(message));
        let stored = match self.rpc.call(&to, &request).await {
            Err(DialError::Gone) if !is_decision => self.registry.peek_view().await.ok().flatten(),
            _ => None,
        };
        let state = &mut *self.state.lock();
        state.collectives.in_flight.remove(&id);
        if let Some(stored) = &stored {
            state.collectives.machine.note_dead(to.incarnation, stored);
            self.drive_collectives(state);
        }
        if stored.is_some() || is_decision {
            self.news.notify_all();
        }
    }

    async fn call_absentee(&self, peer: Peer) {
        loop {
            let keys = {
                let driver = &mut self.state.lock().collectives;
                if driver.machine.absentees().all(|absentee| *absentee != peer) {
                    driver.called.remove(&peer.incarnation);
                    return;
                }
                driver.machine.awaited_of(peer.incarnation)
            };
            let pause = if keys.is_empty() { CALL_ABSENTEE_EVERY } else { POLL_EVERY };
            let (began, request) = (self.now(), CollectiveRequest::Report(keys));
            let response = self.rpc.call(&peer, &Request::Collective(request)).await;
            {
                let machine = &mut self.state.lock().collectives.machine;
                match response {
                    Ok(Response::Report(report)) => machine.hear_report(peer.incarnation, report),
                    other => {
                        let is_dead = matches!(other, Err(DialError::Gone));
                        machine.miss_report(peer.incarnation, began..self.now(), is_dead);
                    }
                }
            }
            tokio::time::sleep(pause).await;
        }
    }

    async fn poll_collectives(&self) {
        loop {
            let (keys, view) = {
                let state = self.state.lock();
                (state.collectives.machine.to_query(), state.worker.view().clone())
            };
            for (key, wait) in keys {
                let asking =
                    ask_members(&self.rpc, &view, move || CollectiveRequest::Query(key, wait));
                // The view may be out of date, and all whom we ask silent.
                if let Ok(Some(Response::Collective(answer))) =
                    tokio::time::timeout(self.config.dial_timeout(), asking).await
                {
                    self.state.lock().collectives.machine.learn(key, answer);
                    self.news.notify_all();
                }
            }
            tokio::time::sleep(POLL_EVERY).await;

            let state = &mut *self.state.lock();
            self.drive_collectives(state);
            self.news.notify_all();
            state.collectives.is_polling = state.collectives.machine.is_active();
            if !state.collectives.is_polling {
                return;
            }
        }
    }
}

/// The set-up log of any member of `view` that has one.
pub async fn fetch_set_up_log(rpc: &RpcClient, view: &View) -> Option<SetUpLog> {
    match ask_members(rpc, view, || CollectiveRequest::SetUpLog).await? {
        Response::SetUpLog(log) => Some(log),
        _ => None,
    }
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
