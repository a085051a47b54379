//! Answers other workers' calls: for the view, for history, for a snapshot, for admission.

use std::pin::pin;
use std::time::Duration;

use ringsum_protocol::{Incarnation, Proposal};
use ringsum_secure::Stream;
use tokio::io::AsyncWrite;
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::{Node, State};
use crate::net::{Acceptor, Purpose};
use crate::rpc::{Request, Response, Standing, Supply, answer, next_request};

/// How long a caller waits its turn for history, before it is sent to another holder.
const QUEUE_FOR: Duration = Duration::from_millis(500);
/// A caller that has stopped reading holds up the others for no longer than this.
const LONGEST_TURN: Duration = Duration::from_secs(5);

impl Node {
    pub(super) async fn serve(&self, mut acceptor: Acceptor) {
        loop {
            let inbound = acceptor.next().await;
            let (from, stream) = (inbound.worker.incarnation, inbound.stream);
            match inbound.purpose {
                Purpose::Link => self.update(|state, _| state.links.accept(from, stream)),
                Purpose::Flood => self.spawn(|node| async move { node.join_flood(stream).await }),
                Purpose::Call => {
                    self.spawn(|node| async move { _ = node.take_calls(from, stream).await })
                }
            }
        }
    }

    async fn take_calls(&self, from: Incarnation, line: Stream) -> Option<()> {
        let (mut line, mut handoff) = (self.as_background(line), None);
        loop {
            let reply = match next_request(&mut line).await? {
                Request::Handoff { version, offset, bytes } => {
                    let taken = block_in_place(|| {
                        self.take_handoff(&mut handoff, from, version, offset, &bytes)
                    });
                    taken.map_or(Response::Later, |()| Response::Done)
                }
                Request::Reach(worker) => Response::Reached(self.rpc.reaches(&worker).await),
                Request::Probe => self.probe().await.map_or(Response::Later, Response::Rate),
                request => self.update(|state, now| self.reply(state, from, request, now)),
            };
            // The ring is idle while it waits for a member to catch up.
            let is_member = || self.state.lock().worker.view().rank_of(from).is_some();
            match &reply {
                Response::History { pieces, .. } if !pieces.is_empty() && !is_member() => {
                    self.answer_in_turn(&mut line, &reply).await?
                }
                _ => answer(&mut line, &reply).await?,
            }
        }
    }

    /// TCP shares a link equally among connections, so a crowd of callers would leave the ring
    /// none.
    async fn answer_in_turn(
        &self,
        line: &mut (impl AsyncWrite + Unpin),
        reply: &Response,
    ) -> Option<()> {
        let Ok(round) = timeout(QUEUE_FOR, self.serving_history.acquire()).await else {
            return answer(line, &Response::Busy).await;
        };
        let mut sending = pin!(answer(line, reply));
        if let Ok(sent) = timeout(LONGEST_TURN, &mut sending).await {
            return sent;
        }
        drop(round);
        sending.await
    }

    fn reply(
        &self,
        state: &mut State,
        from: Incarnation,
        request: Request,
        now: Duration,
    ) -> Response {
        let (view, position) = (state.worker.view().clone(), state.worker.position());
        let replays = match request {
            Request::History { .. } => true,
            Request::Snapshot { .. } | Request::SnapshotPart { .. } => self.config.shares_model,
            _ => false,
        };
        // The ring commits nothing without a member, so it need keep nothing more for one.
        if replays && view.rank_of(from).is_none() {
            state.donation.note_replayer();
        }
        match request {
            Request::Rendezvous(query) => {
                Response::Rendezvous(query.answer_as_member(&self.job_config, &view))
            }
            Request::View => Response::View(view),
            Request::Standing => Response::Standing(Standing {
                ring: view.ring,
                position: position.max(view.start),
                model: state.supply_of_model(),
                stalled: state.worker.is_stalled(now),
                blocked: state.worker.blocked().map(ToString::to_string),
            }),
            Request::Status => Response::Metrics(Box::new(self.metrics(state, now))),
            Request::History { rounds, shard } if shard < state.history.shards.count => {
                Response::History {
                    pieces: state.history.pieces(rounds, shard),
                    next_round: position.max(view.start).round,
                }
            }
            Request::Snapshot { model, round } if state.is_caught_up() => {
                let first =
                    view.rank_of(from).and(state.donation.for_first_member(view.ring, round));
                match first.or_else(|| self.snapshot(state, model, round)) {
                    Some(header) => Response::Snapshot(header),
                    None if model && state.supply_of_model() == Supply::AtNextCall => {
                        Response::CallerAway
                    }
                    None => Response::Later,
                }
            }
            Request::SnapshotPart { id, offset } => {
                self.news.notify_all();
                state
                    .donation
                    .part(id, offset)
                    .map_or(Response::Later, |part| Response::Bytes(part.into()))
            }
            Request::Admit { candidate, ring } if state.worker.rank().is_some() => {
                state.worker.propose(Proposal::Admit { candidate, ring }, now);
                Response::Done
            }
            _ => Response::Later,
        }
    }
}
