//! Carries out what only a worker in lockstep asks: its collectives' calls, and its loss.

use std::time::Duration;

use parking_lot::Mutex;
use ringsum_protocol::Peer;
use ringsum_protocol::gather::Message;
use ringsum_protocol::lockstep::Loss;
use ringsum_protocol::rendezvous::RunNote;
use tokio::time::timeout;

use super::Node;
use crate::rpc::{Request, Response};
use crate::{Error, watchdog};

/// A store that was lost with the worker must not hold up the restart.
const LONGEST_WAIT: Duration = Duration::from_millis(600);

impl Node {
    pub(super) async fn send_gather(&self, to: Peer, id: u64, message: Message) {
        let response = self.rpc.call(&to, &Request::Gather(message)).await;
        let was_delivered = matches!(response, Ok(Response::Done));
        self.update(|state, now| state.worker.gather_sent(id, was_delivered, now));
    }

    pub(super) async fn note_loss(&self, run: u64, loss: Loss) {
        let standing = Mutex::new(None);
        let amend = |note: &mut RunNote| *standing.lock() = Some(note.lose(&loss).clone());
        let noting = async {
            while !self.registry.amend_note(run, amend).await.ok()? {}
            standing.lock().take()
        };
        let noted = timeout(LONGEST_WAIT, noting).await.ok().flatten();
        self.update(|state, now| state.worker.loss_noted(noted, now));
    }

    /// A worker that could not join has been in no run, and its script may try again.
    pub(super) fn exit_if_lost(&self, failure: Option<&Error>) {
        if self.config.lockstep.is_some_and(|lockstep| lockstep.exits_on_loss)
            && let Some(failure) =
                failure.filter(|it| !matches!(it, Error::Join(_) | Error::Closed))
        {
            watchdog::exit_soon(format!("{}: {failure}", self.config.name));
        }
    }
}
