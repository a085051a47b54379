//! Carries the queries of catch-up, ours and other workers'.

use std::pin::pin;
use std::time::Duration;

use ringsum_protocol::{CallError, Peer, Query, Reply, Shard};
use tokio::io::AsyncWrite;
use tokio::time::timeout;

use super::Node;
use crate::net::DialError;
use crate::rpc::{Request, Response, answer};

/// How long a caller waits its turn for history, before it is sent to another holder.
const QUEUE_FOR: Duration = Duration::from_millis(500);
/// A caller that has stopped reading holds up the others for no longer than this.
const LONGEST_TURN: Duration = Duration::from_secs(5);

impl Node {
    pub(super) async fn query(&self, to: &Peer, query: Query) -> Result<Reply<Shard>, CallError> {
        if let Query::Ping = query {
            return self.rpc.reaches(to).await.then_some(Reply::Done).ok_or(CallError::Silent);
        }
        match self.rpc.call(to, &Request::CatchUp(query)).await {
            Ok(Response::CatchUp(reply)) => {
                Ok(reply.map(|wire| Shard::from_wire(wire, &self.pool)))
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
            let reply = state.worker.answer(from, query, now);
            (reply, state.worker.consensus().view().rank_of(from.incarnation).is_some())
        });
        let is_bulk = reply.shard_count() > 0;
        let send = async |line: &mut _| {
            let reply = reply.map(|shard| Some(shard.to_wire()));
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
