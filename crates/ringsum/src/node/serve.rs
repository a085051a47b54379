//! Answers other workers' calls: for the record, for history, for a snapshot, for a seat.

use std::pin::pin;
use std::time::Duration;

use ringsum_protocol::{Incarnation, Request};
use ringsum_secure::Stream;
use tokio::io::AsyncWrite;
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::{Node, State};
use crate::call::{Answer, Ask, Standing, Supply, answer, next_ask};
use crate::net::{Door, Purpose};
use crate::terms::Terms;

/// How long a caller waits its turn for history, before it is sent to another keeper.
const QUEUE_FOR: Duration = Duration::from_millis(500);
/// A caller that has stopped reading holds up the others for no longer than this.
const LONGEST_TURN: Duration = Duration::from_secs(5);

impl Node {
    pub(super) async fn serve(&self, mut door: Door) {
        loop {
            let visitor = door.next().await;
            let (from, stream) = (visitor.worker.incarnation, visitor.stream);
            match visitor.purpose {
                Purpose::Link => self.update(|state, _| state.links.accept(from, stream)),
                Purpose::Flood => self.spawn(|node| async move { node.join_flood(stream).await }),
                Purpose::Call => {
                    self.spawn(|node| async move { _ = node.take_calls(from, stream).await })
                }
            }
        }
    }

    async fn take_calls(&self, from: Incarnation, line: Stream) -> Option<()> {
        let (mut line, mut gift) = (self.as_errand(line), None);
        loop {
            let reply = match next_ask(&mut line).await? {
                Ask::Gift { account, offset, bytes } => {
                    let taken =
                        block_in_place(|| self.take_gift(&mut gift, from, account, offset, &bytes));
                    taken.map_or(Answer::Later, |()| Answer::Done)
                }
                Ask::Reach(worker) => Answer::Reached(self.phone.reaches(&worker).await),
                Ask::Probe => self.probe().await.map_or(Answer::Later, Answer::Rate),
                ask => self.update(|state, now| self.reply(state, from, ask, now)),
            };
            // The ring is idle while it waits for a member to catch up.
            let is_member = || self.state.lock().member.record().place_of(from).is_some();
            match &reply {
                Answer::History { pieces, .. } if !pieces.is_empty() && !is_member() => {
                    self.answer_in_turn(&mut line, &reply).await?
                }
                _ => answer(&mut line, &reply).await?,
            }
        }
    }

    /// TCP shares a link equally among connections, so a crowd of callers would leave the ring none.
    async fn answer_in_turn(
        &self,
        line: &mut (impl AsyncWrite + Unpin),
        reply: &Answer,
    ) -> Option<()> {
        let Ok(turn) = timeout(QUEUE_FOR, self.serving_history.acquire()).await else {
            return answer(line, &Answer::Busy).await;
        };
        let mut sending = pin!(answer(line, reply));
        if let Ok(sent) = timeout(LONGEST_TURN, &mut sending).await {
            return sent;
        }
        drop(turn);
        sending.await
    }

    fn reply(&self, state: &mut State, from: Incarnation, ask: Ask, now: Duration) -> Answer {
        let (record, position) = (state.member.record().clone(), state.member.position());
        let replays = match ask {
            Ask::History { .. } => true,
            Ask::Snapshot { .. } | Ask::SnapshotPart { .. } => self.config.shares_model,
            _ => false,
        };
        // The ring commits nothing without a member, so it need keep nothing more for one.
        if replays && record.place_of(from).is_none() {
            state.donation.note_replayer();
        }
        match ask {
            Ask::Join { fingerprint } if fingerprint != self.fingerprint => {
                Answer::OtherTerms(Box::new(Terms::of(&self.config)))
            }
            Ask::Enrol { .. } | Ask::Join { .. } | Ask::Record => Answer::Record(record),
            Ask::Standing => Answer::Standing(Standing {
                ring: record.ring,
                position: position.max(record.start),
                model: state.supply_of_model(),
                stalled: state.member.is_stalled(now),
                blocked: state.member.blocked().map(ToString::to_string),
            }),
            Ask::Status => Answer::Pulse(Box::new(self.pulse(state, now))),
            Ask::History { turns, share } if share < state.history.shares.count => {
                Answer::History {
                    pieces: state.history.pieces(turns, share),
                    next_turn: position.max(record.start).turn,
                }
            }
            Ask::Snapshot { model, turn } if state.is_level() => {
                let first =
                    record.place_of(from).and(state.donation.for_founder(record.ring, turn));
                match first.or_else(|| self.snapshot(state, model, turn)) {
                    Some(header) => Answer::Snapshot(header),
                    None if model && state.supply_of_model() == Supply::AtNextCall => {
                        Answer::CallerAway
                    }
                    None => Answer::Later,
                }
            }
            Ask::SnapshotPart { id, offset } => {
                self.news.notify_all();
                state
                    .donation
                    .part(id, offset)
                    .map_or(Answer::Later, |part| Answer::Bytes(part.into()))
            }
            Ask::Admit { candidate, ring } if state.member.place().is_some() => {
                state.member.request(Request::Admit { candidate, ring }, now);
                Answer::Done
            }
            _ => Answer::Later,
        }
    }
}
