//! A first member's wait for the first model, which with `same_start` all must start from.
//!
//! The model spreads down a binary tree. If all that hold it die, the others start their `join`
//! afresh. One that is only silent is waited for, since it would come back to an abandoned job.

use std::time::{Duration, Instant};

use ringsum_protocol::{Peer, View};

use crate::error::Error;
use crate::log::Level;
use crate::net::DialError;
use crate::node::Node;
use crate::rpc::{Request, Response, RpcClient, Standing, Supply, first_response, shuffled};

/// How long the members must lack the first model, before we ask everyone whether it has died.
const SOUGHT_FOR: Duration = Duration::from_secs(3);

pub struct Bootstrap {
    /// The first member whose model it is.
    origin: Peer,
    /// The first member that is to pass it on to us, until we have asked it.
    pub parent: Option<Peer>,
    /// When we last had reason to think that the model lives.
    reassured: Instant,
}

impl Bootstrap {
    /// For the first member at `rank`, unless the model is its own.
    pub fn new(view: &View, rank: usize) -> Option<Self> {
        let parent = Some(view.members[rank.checked_sub(1)? / 2].worker.clone());
        Some(Self { origin: view.members[0].worker.clone(), parent, reassured: Instant::now() })
    }

    /// Fails with `JobGone` if the model has died. `standing` is that of some member, if any
    /// answers.
    pub async fn check(
        &mut self,
        node: &Node,
        view: &View,
        standing: Option<&Standing>,
    ) -> Result<(), Error> {
        let origin_is_member = view.rank_of(self.origin.incarnation).is_some();
        if standing.is_some_and(|s| s.model != Supply::Lacking || (origin_is_member && !s.stalled))
        {
            self.reassured = Instant::now();
        }
        if self.reassured.elapsed() < SOUGHT_FOR {
            return Ok(());
        }
        let Some(holder) = self.possible_holder(&node.rpc, view).await else {
            let line = "the first model has died with its holders, so the job is bootstrapped anew";
            node.say(Level::Warning, line.to_owned());
            return Err(Error::JobGone);
        };
        node.say(Level::Warning, format!("waiting for {holder}, which may hold the first model"));
        self.reassured = Instant::now();
        Ok(())
    }

    /// The name of any worker that is not dead, and does not say that it lacks the model.
    async fn possible_holder(&self, rpc: &RpcClient, view: &View) -> Option<String> {
        let me = &rpc.identity.me;
        let absent = view.absent.iter().map(|absentee| &absentee.worker).filter(|&w| w != me);
        let everyone = [&self.origin].into_iter().chain(absent).chain(shuffled(view, me));
        first_response(everyone.collect(), |worker| async move {
            match rpc.call(worker, &Request::Standing).await {
                Ok(Response::Standing(Standing { model: Supply::Lacking, .. }))
                | Err(DialError::Gone) => None,
                _ => Some(worker.name.clone()),
            }
        })
        .await
    }
}
