//! The members that joiners turn to first.
//!
//! In a small ring that is the first member. In a large one it is a few that a hash of their
//! incarnations picks, so that no member serves a crowd, and a view change replaces few of them.

use std::ops::Range;
use std::time::Duration;

use super::Context;
use super::message::hash;
use crate::view::{Peer, View};

/// A smaller ring has too few joiners to trouble its first member.
const FEWEST_THAT_SHARE: usize = 64;
const MEMBERS_A_SPONSOR: usize = 32;
/// An observer asks them all.
const MOST_SPONSORS: usize = 32;
/// A little less than a joiner reports its progress.
const WORD_EVERY: Duration = Duration::from_millis(800);
/// The members of a stuck ring each hear of a sponsor's joiners once in this many words.
const WORDS_TO_REACH_ALL: usize = 20;

/// A ring that is stuck may be waiting for joiners, and its timeouts should know that they move.
/// Each word to a member is a new connection, so a sponsor has one joiner at a time carry it.
#[derive(Default)]
pub(super) struct Word {
    told: usize,
    due: Duration,
}

impl Word {
    /// The ranks that the joiner which has just moved is to tell.
    pub fn next(&mut self, Context { view, now, .. }: &Context) -> Range<usize> {
        let first = self.told;
        if *now >= self.due {
            self.due = *now + WORD_EVERY;
            self.told += view.members.len().div_ceil(WORDS_TO_REACH_ALL);
        }
        first..self.told
    }
}

impl View {
    pub(crate) fn shares_sponsoring(&self) -> bool {
        self.members.len() >= FEWEST_THAT_SHARE
    }

    /// None in a small ring. The first member is never one, since every vote passes through it.
    pub fn sponsors(&self) -> Vec<&Peer> {
        let count = (self.members.len() / MEMBERS_A_SPONSOR).min(MOST_SPONSORS);
        let members = self.members.iter().skip(1).filter(|_| self.shares_sponsoring());
        let mut sponsors = Vec::from_iter(members.map(|member| &member.worker));
        sponsors.sort_by_cached_key(|it| hash([it.incarnation.0]));
        sponsors.truncate(count);
        sponsors
    }

    /// The same, in an order that all the workers of one site share, so that they meet.
    pub(super) fn sponsors_of(&self, joiner: &Peer) -> Vec<&Peer> {
        let (site, mut sponsors) = (self.site_of(joiner), self.sponsors());
        sponsors.sort_by_key(|it| hash([site, it.incarnation.0]));
        sponsors
    }

    /// Stands for a worker's rack, or for its machine if racks do not set it apart.
    pub(crate) fn site_of(&self, worker: &Peer) -> u64 {
        let leaves_rack = self.members.iter().any(|member| member.worker.rack != worker.rack);
        let site = if leaves_rack { worker.rack.clone() } else { worker.address.ip().to_string() };
        xxhash_rust::xxh3::xxh3_64(site.as_bytes())
    }
}
