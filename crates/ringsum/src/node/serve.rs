//! Answers other workers' calls: for the view, for history, for a snapshot, for admission.

use std::time::Duration;

use ringsum_protocol::{Incarnation, Peer};
use ringsum_secure::Stream;
use tokio::task::block_in_place;

use super::{Node, State};
use crate::net::{Acceptor, Purpose};
use crate::rpc::{Request, Response, Standing, Supply, answer, next_request};

impl Node {
    pub(super) async fn serve(&self, mut acceptor: Acceptor) {
        loop {
            let inbound = acceptor.next().await;
            let (from, stream) = (inbound.worker, inbound.stream);
            match inbound.purpose {
                Purpose::Link => {
                    self.update(|state, _| state.links.accept(from.incarnation, stream))
                }
                Purpose::Flood => self.spawn(|node| async move { node.join_flood(stream).await }),
                Purpose::Call => {
                    self.spawn(|node| async move { _ = node.take_calls(from, stream).await })
                }
            }
        }
    }

    async fn take_calls(&self, peer: Peer, line: Stream) -> Option<()> {
        let from = peer.incarnation;
        let (mut line, mut handoff) = (self.as_background(line), None);
        loop {
            let reply = match next_request(&mut line).await? {
                Request::Handoff { version, offset, bytes } => {
                    let taken = block_in_place(|| {
                        self.take_handoff(&mut handoff, from, version, offset, &bytes)
                    });
                    taken.map_or(Response::Later, |()| Response::Done)
                }
                Request::CatchUp(query) => {
                    self.answer_query(&peer, query, &mut line).await?;
                    continue;
                }
                Request::Collective(request) => {
                    self.serve_collective(&mut self.state.lock(), peer.incarnation, request)
                }
                Request::Probe => self.probe().await.map_or(Response::Later, Response::Rate),
                request => self.update(|state, now| self.reply(state, from, request, now)),
            };
            answer(&mut line, &reply).await?;
        }
    }

    fn reply(
        &self,
        state: &mut State,
        from: Incarnation,
        request: Request,
        now: Duration,
    ) -> Response {
        let view = state.worker.view().clone();
        let replays = match request {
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
                model: state.supply_of_model(now),
                stalled: state.worker.is_stalled(now),
            }),
            Request::Status => Response::Metrics(Box::new(self.metrics(state, now))),
            Request::Snapshot { model, round } if state.is_caught_up() => {
                let first =
                    view.rank_of(from).and(state.donation.for_first_member(view.ring, round));
                match first.or_else(|| self.snapshot(state, model, round)) {
                    Some(header) => Response::Snapshot(header),
                    None if model && state.supply_of_model(now) == Supply::AtNextCall => {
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
            _ => Response::Later,
        }
    }
}
