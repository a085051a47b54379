//! Answers other workers' calls: for the view, for history, for admission.

use std::time::Duration;

use ringsum_protocol::Peer;
use ringsum_protocol::rendezvous::{Query, Reply};
use ringsum_secure::Stream;
use tokio::io::AsyncWrite;
use tokio::task::spawn_blocking;

use super::{Node, State};
use crate::desk::Order;
use crate::net::{Acceptor, Purpose};
use crate::rpc::{Request, Response, answer, next_request};
use crate::{Level, stacks};

impl Node {
    pub(super) async fn serve(&self, mut acceptor: Acceptor) {
        loop {
            let inbound = match acceptor.next().await {
                Ok(inbound) => inbound,
                Err(other) => {
                    self.config.log.say(Level::Warning, other.refusal(&self.config.name));
                    continue;
                }
            };
            let (from, stream) = (inbound.worker, inbound.stream);
            match inbound.purpose {
                Purpose::Link => {
                    self.update(|state, _| state.links.accept(from.incarnation, stream))
                }
                Purpose::Flood => self.spawn(|node| async move { node.join_flood(stream).await }),
                Purpose::Transfer => {
                    self.spawn(|node| async move { _ = node.serve_state(from, stream).await })
                }
                Purpose::Call => {
                    self.spawn(|node| async move { _ = node.take_calls(from, stream).await })
                }
            }
        }
    }

    async fn take_calls(&self, peer: Peer, line: Stream) -> Option<()> {
        let mut line = self.as_background(line);
        loop {
            let reply = match next_request(&mut line).await? {
                Request::CatchUp(query) => {
                    self.answer_query(&peer, query, &mut line).await?;
                    continue;
                }
                Request::Order(order) => {
                    self.take_order(order, &mut line).await?;
                    continue;
                }
                Request::Probe => self.probe().await.map_or(Response::Later, Response::Rate),
                Request::Stacks => Response::Stacks(spawn_blocking(stacks::read).await.ok()?),
                Request::StartTrace(trace) if self.timeline.start_trace(trace) => Response::Done,
                Request::FetchTrace(id) => match self.timeline.take_trace(id) {
                    Some(it) => Response::Trace(spawn_blocking(|| it.traced()).await.ok()?),
                    None => Response::Later,
                },
                request => self.update(|state, now| self.reply(state, &peer, request, now)),
            };
            answer(&mut line, &reply).await?;
        }
    }

    async fn take_order(&self, order: Order, line: &mut (impl AsyncWrite + Unpin)) -> Option<()> {
        let Some(desk) = &self.config.desk else {
            let kind =
                if self.config.lockstep.is_some() { "is in lockstep" } else { "calls join()" };
            let why = format!(
                "its script {kind}, and owns its loop and its files, so only that script can save. \
                 Send its workers the signal on which it does: `ringsum run` passes on SIGUSR1 and \
                 SIGTERM. A script that uses ringsum.torch.Job takes this order"
            );
            return answer(line, &Response::Answer(Some(Err(why)))).await;
        };
        let (id, response) = (order.id, Response::Answer(desk.ask(order).await));
        answer(line, &response).await?;
        if matches!(response, Response::Answer(Some(_))) {
            desk.note_sent(id);
        }
        Some(())
    }

    fn reply(&self, state: &mut State, caller: &Peer, request: Request, now: Duration) -> Response {
        let view = state.worker.consensus().view().clone();
        match request {
            Request::Rendezvous(query) => {
                let rounds = state.worker.consensus().rounds_begun();
                let ours = (&self.job_config, self.config.launch);
                let reply = query.answer_as_member(caller.incarnation, ours, &view, rounds);
                let is_member = state.worker.consensus().rank().is_some();
                Response::Rendezvous(match (query, reply) {
                    // The caller has found no member, and the store names us as the last host. Our
                    // run may have ended since it evicted us, and the next may have other settings.
                    (Query::Enrol { .. }, Reply::OtherConfig(_) | Reply::OtherQuorum(_))
                        if !is_member =>
                    {
                        Reply::Later
                    }
                    (_, reply) => reply,
                })
            }
            Request::Gather(message) => {
                state.worker.receive_gather(caller.incarnation, message, now);
                Response::Done
            }
            Request::View => Response::View(view),
            Request::Transfers => Response::Transfers(self.transfers(state)),
            Request::Status => Response::Metrics(Box::new(self.metrics(state, now))),
            _ => Response::Later,
        }
    }
}
