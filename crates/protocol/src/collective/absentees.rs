//! The evicted workers that may return, as the root of the tree knows them.
//!
//! The root calls each again and again, whether or not a collective is under way. So one that is
//! silent costs the job one wait, and one that has woken is known before the next barrier. So is
//! one that was taken for dead, since a firewall refuses connections as a dead worker's host does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::view::{Incarnation, Peer, Reason, View};

#[derive(Clone, Copy, PartialEq)]
enum Contact {
    Heard,
    UnansweredSince(Duration),
    Silent,
    Dead,
}

#[derive(Default)]
pub(super) struct Absentees(BTreeMap<Incarnation, (Peer, Contact)>);

impl Absentees {
    /// One that is new to us counts as heard, so that it is waited for until it proves silent.
    pub fn enter(&mut self, view: &View, is_root: bool) {
        let mut known = std::mem::take(&mut self.0);
        for absentee in view.absent.iter().filter(|_| is_root) {
            let (peer, first) = match absentee.reason {
                Reason::Died => (&absentee.worker, Contact::Dead),
                reason if reason.may_return() => (&absentee.worker, Contact::Heard),
                _ => continue,
            };
            let contact = known.remove(&peer.incarnation).map_or(first, |(_, c)| c);
            self.0.insert(peer.incarnation, (peer.clone(), contact));
        }
    }

    pub fn to_call(&self) -> impl Iterator<Item = &Peer> {
        self.0.values().map(|(peer, _)| peer)
    }

    pub fn has_refused(&self, peer: Incarnation) -> bool {
        self.0.get(&peer).is_some_and(|(_, contact)| *contact == Contact::Dead)
    }

    /// Each, and whether it is gone.
    pub fn all(&self) -> impl Iterator<Item = (&Peer, bool)> {
        let is_gone = |contact| matches!(contact, Contact::Silent | Contact::Dead);
        self.0.values().map(move |(peer, contact)| (peer, is_gone(*contact)))
    }

    pub fn note_heard(&mut self, peer: Incarnation) {
        self.change(peer, |_| Contact::Heard);
    }

    pub fn note_dead(&mut self, peer: Incarnation) {
        self.change(peer, |_| Contact::Dead);
    }

    pub fn note_unanswered(&mut self, peer: Incarnation, call: Range<Duration>, limit: Duration) {
        self.change(peer, |contact| {
            let since = match contact {
                Contact::Heard => call.start,
                Contact::UnansweredSince(since) => since,
                Contact::Silent | Contact::Dead => return contact,
            };
            if call.end >= since + limit {
                Contact::Silent
            } else {
                Contact::UnansweredSince(since)
            }
        });
    }

    fn change(&mut self, peer: Incarnation, next: impl FnOnce(Contact) -> Contact) {
        if let Some((_, contact)) = self.0.get_mut(&peer) {
            *contact = next(*contact);
        }
    }
}
