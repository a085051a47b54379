//! The collectives that a member vouches for: those whose answer it would know, if there were one.
//!
//! Answers may have been decided before it was admitted. So it asks its neighbours in the tree which.
//! One that has entered the same view accepts nothing more in earlier ones, so its list is complete.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Key, RESEND_AFTER};

pub(super) struct Witness {
    /// Of any answer to this key or a later one, we hold the proposal, unless it is `doubted`.
    from: Key,
    doubted: BTreeSet<Key>,
    asking: Option<Asking>,
}

#[derive(Default)]
struct Asking {
    since: Option<Duration>,
    next_at: Duration,
}

impl Witness {
    pub fn new(from: Key, asks: bool) -> Self {
        Self { from, doubted: BTreeSet::new(), asking: asks.then(Asking::default) }
    }

    pub fn vouches_for(&self, key: Key) -> bool {
        key >= self.from && !self.doubted.contains(&key)
    }

    /// We have its answer, or have accepted a proposal in this view.
    pub fn note_held(&mut self, key: Key) {
        self.doubted.remove(&key);
    }

    pub fn is_asking(&self) -> bool {
        self.asking.is_some()
    }

    pub fn has_asked_for_under(&self, limit: Duration, now: Duration) -> bool {
        self.asking.as_ref().is_some_and(|it| it.since.is_none_or(|since| now < since + limit))
    }

    pub fn ask_at_once(&mut self) {
        self.asking.iter_mut().for_each(|asking| asking.next_at = Duration::ZERO);
    }

    /// Whether to ask now about the keys from `wanted` on.
    pub fn asks(&mut self, wanted: Key, now: Duration) -> bool {
        self.asking.take_if(|_| self.from <= wanted);
        let due = self.asking.as_mut().filter(|asking| now >= asking.next_at);
        due.map(|it| (it.since, it.next_at) = (it.since.or(Some(now)), now + RESEND_AFTER))
            .is_some()
    }

    /// A key at or after `wanted`, and all from there on that may have an answer. `held` are those
    /// that we have a proposal or an answer for.
    pub fn testify(&self, wanted: Key, held: impl Iterator<Item = Key>) -> (Key, Vec<Key>) {
        /// The asker fetches each one's answer, and a round may have had any number.
        const MOST_LISTED: usize = 256;
        let from = self.from.max(wanted);
        let all = held.chain(self.doubted.iter().copied()).filter(|&key| key >= from);
        let mut listed = Vec::from_iter(BTreeSet::from_iter(all));
        let surplus = listed.len().saturating_sub(MOST_LISTED);
        listed.drain(..surplus);
        (if surplus > 0 { listed[0] } else { from }, listed)
    }

    /// Takes what a member of our view has testified. Returns the keys whose answers we should fetch.
    pub fn hear(&mut self, from: Key, mut listed: Vec<Key>, is_final: bool) -> Vec<Key> {
        self.asking.take_if(|_| is_final);
        listed.retain(|&key| key < self.from);
        self.doubted.extend(&listed);
        self.from = self.from.min(from);
        listed
    }
}
