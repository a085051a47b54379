//! Drives `ringsum_protocol::CatchUp`: makes its calls, keeps its time, and answers others' calls.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use parking_lot::RwLock;
use ringsum_protocol::{Action, CallError, Failure, Local, Peer, Query, Reply, ResidualVersion};
use tokio::io::AsyncWrite;
use tokio::time::timeout;

use super::{Node, State};
use crate::engine::Workspace;
use crate::error::Error;
use crate::history::Shard;
use crate::log::Level;
use crate::net::DialError;
use crate::rpc::{Request, Response, answer};

/// How long a caller waits its turn for history, before it is sent to another holder.
const QUEUE_FOR: Duration = Duration::from_millis(500);
/// A caller that has stopped reading holds up the others for no longer than this.
const LONGEST_TURN: Duration = Duration::from_secs(5);

struct ThisWorker<'a> {
    is_slow: bool,
    workspace: &'a RwLock<Workspace>,
}

impl Local for ThisWorker<'_> {
    fn is_slow(&self) -> bool {
        self.is_slow
    }

    fn holds(&self, run: u64) -> Option<Vec<ResidualVersion>> {
        Some(self.workspace.try_read()?.residual.holdings().versions(run))
    }
}

impl Node {
    pub(super) fn advance_catch_up(&self, state: &mut State, now: Duration) {
        let local = ThisWorker { is_slow: state.slow_link.is_slow(), workspace: &self.workspace };
        let deadline = state.catch_up.deadline();
        state.catch_up.tick(&mut state.worker, &local, now);
        while let Some(action) = state.catch_up.poll() {
            self.act(state, action);
        }
        if state.catch_up.deadline() != deadline {
            self.lagging.notify_one();
        }
    }

    pub(super) async fn time_catch_up(&self) {
        loop {
            self.update(|_, _| {});
            let (deadline, is_caught_up) = {
                let state = self.state.lock();
                (state.catch_up.deadline(), state.is_caught_up())
            };
            if is_caught_up {
                self.rpc.hang_up();
            }
            let wait = deadline.map_or(Duration::MAX, |at| at.saturating_sub(self.now()));
            _ = timeout(wait, self.lagging.notified()).await;
        }
    }

    fn act(&self, state: &mut State, action: Action) {
        match action {
            Action::Call { id, to, query } => self.spawn(|node| async move {
                let reply = node.query(&to, query).await;
                let has_news = node.update(|state, now| {
                    state.catch_up.reply(&mut state.worker, id, reply, now);
                    state.catch_up.next_missed().is_some()
                });
                if has_news {
                    node.news.notify_all();
                }
            }),
            Action::LookUp => self.spawn(|node| async move {
                let stored = node.registry.peek_view().await.ok().flatten();
                node.update(|state, _| state.catch_up.looked_up(&state.worker, stored.as_deref()));
            }),
            Action::Warn(line) => self.say(Level::Warning, line),
            Action::Fail(failure) => self.fail(state, error_of(failure)),
        }
    }

    async fn query(&self, to: &Peer, query: Query) -> Result<Reply<Shard>, CallError> {
        if let Query::Ping = query {
            return self.rpc.reaches(to).await.then_some(Reply::Done).ok_or(CallError::Silent);
        }
        match self.rpc.call(to, &Request::CatchUp(query)).await {
            Ok(Response::CatchUp(reply)) => {
                reply.try_map(|wire| Shard::from_wire(wire, &self.pool))
            }
            Err(DialError::Gone) => Err(CallError::Gone),
            _ => Err(CallError::Silent),
        }
    }

    /// `None` once the caller has gone.
    pub(super) async fn answer_query(
        &self,
        from: &Peer,
        query: Query,
        line: &mut (impl AsyncWrite + Unpin),
    ) -> Option<()> {
        if let Query::DialBack = query {
            let reply = if self.rpc.reaches(from).await { Reply::Done } else { Reply::Refused };
            return answer(line, &Response::CatchUp(reply)).await;
        }
        let (reply, is_member) = self.update(|state, now| {
            let reply = state.catch_up.answer(&state.worker, from, query, now);
            (reply, state.worker.view().rank_of(from.incarnation).is_some())
        });
        let is_bulk = matches!(&reply, Reply::History { shards, .. } if !shards.is_empty());
        let send = async |line: &mut _| {
            let Ok(reply) = reply.try_map(|shard| Ok::<_, Infallible>(shard.to_wire()));
            answer(line, &Response::CatchUp(reply)).await
        };
        // The ring is idle while it waits for a member to catch up.
        if !is_bulk || is_member {
            return send(line).await;
        }
        // TCP shares a link equally among connections, so a crowd of callers would leave the ring
        // none.
        let Ok(turn) = timeout(QUEUE_FOR, self.serving_history.acquire()).await else {
            return answer(line, &Response::CatchUp(Reply::Busy)).await;
        };
        let mut sending = pin!(send(line));
        if let Ok(sent) = timeout(LONGEST_TURN, &mut sending).await {
            return sent;
        }
        drop(turn);
        sending.await
    }
}

fn error_of(failure: Failure) -> Error {
    match failure {
        Failure::NameTaken(bearer) => Error::name_taken(&bearer),
        Failure::MissedCheckpoint => Error::missed_checkpoint(),
        Failure::JobGone => Error::JobGone,
        Failure::TooFarBehind { step, why } => Error::TooFarBehind(format!(
            "this worker cannot catch up, since {why} step {step}; restart it from a recent \
             checkpoint, or give join() save_state and load_state, or a longer history"
        )),
        Failure::Disputed { round } => {
            Error::contradiction(format!("hold different results for round {round}"))
        }
    }
}
