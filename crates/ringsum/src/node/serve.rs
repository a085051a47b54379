//! Answers other workers' calls: for the record, for history, for a copy of the model, for a seat.

use std::time::{Duration, Instant};

use ringsum_protocol::{Account, Incarnation, Position, Request, RingId};
use ringsum_secure::Stream;
use serde_bytes::ByteBuf;
use tokio::task::block_in_place;

use super::{Node, Settling, State};
use crate::net::{Answer, Ask, BULK_BYTES, Door, Purpose, Snapshot, Standing, answer, next_ask};
use crate::residual::{GIFT, Slot, Stamp};
use crate::terms::Terms;

/// A newcomer that has not called for this long has caught up, or has gone.
const WANTED_FOR: Duration = Duration::from_secs(30);
/// A copy that nobody has fetched from for this long is let go.
const COPY_KEPT_FOR: Duration = Duration::from_secs(3);

/// A copy of our state for newcomers.
#[derive(Default)]
pub struct Donation {
    /// When a worker that will have to replay last called. The ring keeps history for a while after.
    wanted: Option<Instant>,
    model_asked_for: Option<Instant>,
    /// A newcomer waits for our caller to save its model.
    pub awaits_model: bool,
    copy: Option<Copy>,
    /// How many copies have been fetched to the end.
    pub given: usize,
}

struct Copy {
    snapshot: Snapshot,
    bytes: Vec<u8>,
    fetched: Instant,
}

impl Donation {
    pub fn is_wanted(&self) -> bool {
        self.wanted.is_some_and(|at| at.elapsed() < WANTED_FOR)
    }

    pub fn is_being_fetched(&self) -> bool {
        self.awaits_model || self.copy.is_some()
    }

    pub fn offer(&mut self, ring: RingId, position: Position, codec: Vec<u8>, model: Vec<u8>) {
        let (id, codec_bytes) = (ringsum_secure::random(), codec.len());
        let mut bytes = model;
        bytes.extend(codec);
        let snapshot = Snapshot { id, ring, position, codec_bytes, bytes: bytes.len() };
        self.copy = Some(Copy { snapshot, bytes, fetched: Instant::now() });
    }

    pub(super) fn expire(&mut self) {
        self.copy.take_if(|copy| copy.fetched.elapsed() >= COPY_KEPT_FOR);
        self.awaits_model &= self.model_asked_for.is_some_and(|at| at.elapsed() < WANTED_FOR);
    }
}

/// A leaving worker's residual, while it arrives. We take no other until this is dropped.
struct Arriving<'a> {
    node: &'a Node,
    slot: Option<Slot>,
    received_bytes: usize,
}

impl Drop for Arriving<'_> {
    fn drop(&mut self) {
        self.slot.iter().for_each(Slot::remove);
        self.node.update(|state, _| state.refuses_gifts = false);
        self.node.news.notify_all();
    }
}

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
            answer(&mut line, &reply).await?;
        }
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
            state.donation.wanted = Some(Instant::now());
        }
        match ask {
            Ask::Join { fingerprint } if fingerprint != Terms::of(&self.config).fingerprint() => {
                Answer::OtherTerms(Box::new(Terms::of(&self.config)))
            }
            Ask::Enrol { .. } | Ask::Join { .. } | Ask::Record => Answer::Record(record),
            Ask::Standing => Answer::Standing(Standing {
                ring: record.ring,
                position: position.max(record.start),
                stopped: state.member.is_stopped(),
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
                state.donation.copy.take_if(|copy| copy.snapshot.position.turn < turn);
                self.snapshot(state, model)
            }
            Ask::SnapshotPart { id, offset } => {
                let donation = &mut state.donation;
                let Some(copy) = donation.copy.as_mut().filter(|copy| copy.snapshot.id == id)
                else {
                    return Answer::Later;
                };
                let rest = copy.bytes.get(offset..).unwrap_or_default();
                copy.fetched = Instant::now();

                donation.given += usize::from(rest.len() <= BULK_BYTES);
                self.news.notify_all();
                Answer::Bytes(ByteBuf::from(&rest[..rest.len().min(BULK_BYTES)]))
            }
            Ask::Admit { candidate, ring } if state.member.place().is_some() => {
                state.member.request(Request::Admit { candidate, ring }, now);
                Answer::Done
            }
            _ => Answer::Later,
        }
    }

    fn snapshot(&self, state: &mut State, model: bool) -> Answer {
        let (ring, position) = (state.member.record().ring, state.member.position());
        if model {
            state.donation.model_asked_for = Some(Instant::now());
            state.donation.awaits_model = state.donation.copy.is_none();
            self.news.notify_all();
        } else if state.donation.copy.as_ref().is_none_or(|copy| copy.snapshot.position != position)
            && let Some(workspace) = self.workspace.try_read()
        {
            state.donation.offer(ring, position, workspace.save_state(position.step), Vec::new());
        }
        let copy =
            state.donation.copy.as_mut().filter(|copy| model || copy.snapshot.position == position);
        copy.map_or(Answer::Later, |copy| {
            copy.fetched = Instant::now();
            Answer::Snapshot(Snapshot { ring, ..copy.snapshot })
        })
    }

    /// Takes the next part of a gift. Once we hold it all, we ask for a record that says so.
    fn take_gift<'a>(
        &'a self,
        gift: &mut Option<Arriving<'a>>,
        from: Incarnation,
        account: Account,
        offset: usize,
        bytes: &[u8],
    ) -> Option<()> {
        if offset == 0 {
            *gift = None;
            self.update(|state, _| state.may_move_residual().then(|| state.refuses_gifts = true))?;
            let arriving = gift.insert(Arriving { node: self, slot: None, received_bytes: 0 });
            let home = {
                let residual = &mut self.workspace.write().residual;
                residual.hold_gift(None);
                residual.home.clone()
            };
            arriving.slot = Slot::open(&home, GIFT, |_| 0).ok();
        }
        let arriving = gift.as_mut().filter(|arriving| arriving.received_bytes == offset)?;
        let values: &mut [u8] = bytemuck::cast_slice_mut(arriving.slot.as_mut()?.values_mut());
        values.get_mut(offset..offset + bytes.len())?.copy_from_slice(bytes);
        arriving.received_bytes += bytes.len();
        if arriving.received_bytes < values.len() {
            return Some(());
        }

        let mut arriving = gift.take()?;
        let mut slot = arriving.slot.take()?;
        let checksum = self.workspace.read().codec.checksum(slot.values_mut());
        self.update(|state, now| {
            let run = state.member.place().map(|_| state.member.record().run)?;
            let tagged = Account::default().with_gift(account.tag(from));
            slot.seal(Stamp { run, account: tagged }, checksum);
            self.workspace.write().residual.hold_gift(Some(slot));
            state.member.request(Request::HandOver { from, account }, now);
            // The leaver may have heard of a commit before we have. It must then ask again.
            state.member.awaits_hand_over().then_some(())
        })
    }
}

impl State {
    /// Whether we have a seat, and all that the ring has committed.
    pub fn is_level(&self) -> bool {
        let caught_up = self.member.position().turn >= self.member.record().start.turn;
        self.member.place().is_some() && caught_up && !self.catch_up.needs_snapshot
    }

    /// Whether no hand-over to us is underway, so that we may start one, or be given another.
    pub fn may_move_residual(&self) -> bool {
        !self.refuses_gifts && !self.member.awaits_hand_over() && self.settling == Settling::Done
    }
}
