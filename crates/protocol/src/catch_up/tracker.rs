//! Follows the ring from outside: polls a member for its view and position, and turns to the store
//! when no member answers.

use std::sync::Arc;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::calls::{Hedge, Outbox, crowding};
use super::messages::{Action, CallError, CallId, Query, Reply};
use super::refusals::Refusals;
use crate::rendezvous::REFUSED_FOR;
use crate::view::{Peer, View};

const POLL_EVERY: Duration = Duration::from_millis(100);
/// A stalled ring may be a minority that the rest have left behind, so the store is asked too.
const DOUBT_STALLED_RING_EVERY: Duration = Duration::from_secs(2);

#[expect(clippy::large_enum_variant, reason = "a worker has only one")]
enum Stage {
    Resting {
        until: Duration,
    },
    Polling(Hedge),
    /// `alone`: no member answered the last poll.
    LookingUp {
        alone: bool,
    },
    /// Asking the members of a later view in the store.
    Seeking {
        alone: bool,
    },
}

pub struct Tracker {
    stage: Stage,
    /// We fetch no rounds, and follow only the views.
    pub is_unhurried: bool,
    /// The member that answered last.
    pub contact: Option<Peer>,
    /// Whom we poll in this view, after so many misses.
    contacts: Option<(u64, Arc<[Peer]>)>,
    /// Asks the members of a view in the store for the one that they know to have taken effect.
    search: Option<Hedge>,
    /// How many polls in this view found no healthy member. It varies whom we try.
    misses: u64,
    looked_up: Duration,
    /// By the members of our view.
    pub refusals: Refusals,
    /// The view that we last sought goes on without us, and we can do nothing to succeed it.
    is_left_out: bool,
    /// By the members of such a view.
    pub later_refusals: Refusals,
}

impl Tracker {
    pub fn new() -> Self {
        let stage = Stage::Resting { until: Duration::ZERO };
        let (contact, contacts, search, misses, looked_up) = Default::default();
        let (refusals, is_left_out, later_refusals) = Default::default();
        Self {
            stage,
            is_unhurried: false,
            contact,
            contacts,
            search,
            misses,
            looked_up,
            refusals,
            is_left_out,
            later_refusals,
        }
    }

    pub fn enter_view(&mut self) {
        (self.contact, self.contacts, self.search, self.misses) = (None, None, None, 0);
        self.refusals.end();
        self.later_refusals.end();
        self.stage = Stage::Resting { until: Duration::ZERO };
    }

    pub fn poll_at_once(&mut self) {
        if let Stage::Resting { until } = &mut self.stage {
            *until = Duration::ZERO;
        }
    }

    pub fn seek(&mut self, stored: &View, me: &Peer, poll: Query, is_left_out: bool) {
        (self.misses, self.is_left_out) = (self.misses + 1, is_left_out);
        self.search.get_or_insert_with(|| Hedge::new(poll, contacts(stored, me, self.misses)));
    }

    /// All that a caught-up member needs.
    pub fn advance_search(&mut self, outbox: &mut Outbox) {
        let Some(search) = self.search.take_if(|search| !search.advance(outbox)) else { return };
        self.later_refusals.note_poll(self.is_left_out && search.were_all_gone(), outbox.now);
        if self.later_refusals.is_challenge_due(REFUSED_FOR, outbox.now)
            && outbox.now >= self.looked_up + DOUBT_STALLED_RING_EVERY
        {
            outbox.actions.push_back(Action::LookUp);
            self.looked_up = outbox.now;
        }
    }

    /// Returns `true` once each time that neither the members nor the store led to anyone.
    pub fn advance(&mut self, view: &View, me: &Peer, poll: Query, outbox: &mut Outbox) -> bool {
        if let Stage::Resting { until } = self.stage
            && outbox.is_time(until)
        {
            let contacts = match self.contacts.take() {
                Some((misses, contacts)) if misses == self.misses => contacts,
                _ => contacts(view, me, self.misses),
            };
            self.contacts = Some((self.misses, contacts.clone()));
            self.stage = Stage::Polling(Hedge::new(poll, contacts).after(self.contact.clone()));
        }
        match &mut self.stage {
            Stage::Polling(hedge) => {
                if !hedge.advance(outbox) {
                    self.refusals.note_poll(hedge.were_all_gone(), outbox.now);
                    self.look_up(true, outbox);
                }
                false
            }
            &mut Stage::Seeking { alone } if self.search.is_none() => {
                self.rest(POLL_EVERY, outbox);
                alone
            }
            _ => false,
        }
    }

    fn rest(&mut self, pause: Duration, outbox: &mut Outbox) {
        let until = outbox.now + pause;
        outbox.is_time(until);
        self.stage = Stage::Resting { until };
    }

    fn look_up(&mut self, alone: bool, outbox: &mut Outbox) {
        outbox.actions.push_back(Action::LookUp);
        (self.stage, self.looked_up) = (Stage::LookingUp { alone }, outbox.now);
        self.misses += 1;
    }

    pub fn looked_up(&mut self) {
        if let Stage::LookingUp { alone } = self.stage {
            self.stage = Stage::Seeking { alone };
        }
    }

    /// Takes the outcome of a call, which may not be ours. Returns whether it was the answer to a
    /// poll, from a member that is in `view` too.
    pub fn reply<S>(
        &mut self,
        id: CallId,
        reply: &Result<Reply<S>, CallError>,
        view: &View,
        outbox: &mut Outbox,
    ) -> bool {
        if let Some(search) = &mut self.search {
            search.close(id, reply.as_ref().err());
        }
        let Stage::Polling(hedge) = &mut self.stage else { return false };
        let member = hedge.close(id, reply.as_ref().err());
        let (Some(member), Ok(Reply::Ring(state))) = (member, reply) else { return false };
        self.refusals.end();
        if state.ring != view.ring {
            return false;
        }
        let crowding = crowding(view.members.len());
        if state.stalled && outbox.now >= self.looked_up + DOUBT_STALLED_RING_EVERY * crowding {
            self.contact = None;
            self.look_up(false, outbox);
        } else {
            self.contact = Some(member);
            self.rest(POLL_EVERY * if self.is_unhurried { crowding } else { 1 }, outbox);
        }
        true
    }
}

/// The other members, in an order that is the same for all workers of a rack, or of a machine if
/// racks do not set it apart. They thus poll the same member, which tells them of one another.
fn contacts(view: &View, me: &Peer, misses: u64) -> Arc<[Peer]> {
    let site = view.site_of(me).wrapping_add(misses);
    let members = view.members.iter().map(|member| &member.worker);
    let mut others = Vec::from_iter(members.filter(|&peer| peer != me));
    others.sort_by_cached_key(|peer| xxh3_64_with_seed(peer.name.as_bytes(), site));
    others.into_iter().cloned().collect()
}
