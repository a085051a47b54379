//! The messages of collectives, each of which is sent again until it has been delivered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Share;
use crate::set::MemberSet;

const RESEND_AFTER: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// Of its collective.
    pub(super) index: u64,
    pub(super) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    /// Up the tree: what the sender and all below it have given.
    Offer(Arc<Share>),
    /// Down the tree.
    Answer(Arc<Share>),
    /// Either way, once a caller has waited a while. It has been given every round before `round`.
    Slow { round: u64, time_left: Duration },
    /// Either way: on the sender's side of the tree, these have yet to come.
    Awaiting(MemberSet),
}

struct Letter {
    id: u64,
    message: Message,
    /// `None` while it is on its way.
    due: Option<Duration>,
    failing_since: Option<Duration>,
}

/// A message makes the last one of its kind to that member needless, so few are ever kept.
#[derive(Default)]
pub(super) struct Post {
    letters: BTreeMap<(usize, u8), Letter>,
    posted: u64,
}

impl Post {
    pub fn put(&mut self, to: usize, index: u64, body: Body) {
        let kind = match body {
            Body::Offer(_) | Body::Answer(_) => 0,
            Body::Slow { .. } => 1,
            Body::Awaiting(_) => 2,
        };
        self.posted += 1;
        let (id, message, due) = (self.posted, Message { index, body }, Some(Duration::ZERO));
        self.letters.insert((to, kind), Letter { id, message, due, failing_since: None });
    }

    /// What to send now: to whom, and under which id.
    pub fn take_due(&mut self, now: Duration) -> impl Iterator<Item = (usize, u64, Message)> {
        self.letters.iter_mut().filter_map(move |(&(to, _), letter)| {
            letter.due.take_if(|due| *due <= now).map(|_| (to, letter.id, letter.message.clone()))
        })
    }

    pub fn sent(&mut self, id: u64, was_delivered: bool, now: Duration) {
        self.letters.retain(|_, letter| {
            if letter.id == id {
                letter.due = Some(now + RESEND_AFTER);
                letter.failing_since.get_or_insert(now);
            }
            letter.id != id || !was_delivered
        });
    }

    pub fn clear(&mut self) {
        self.letters.clear();
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.letters.values().filter_map(|letter| letter.due).min()
    }

    pub fn recipients(&self) -> impl Iterator<Item = usize> {
        self.letters.keys().map(|&(to, _)| to)
    }

    /// A member to which a message has been failing since before this time.
    pub fn unreachable_since(&self, time: Duration) -> Option<usize> {
        let mut letters = self.letters.iter();
        let found = letters.find(|(_, letter)| letter.failing_since.is_some_and(|at| at < time));
        found.map(|(&(to, _), _)| to)
    }

    pub fn forgive(&mut self) {
        self.letters.values_mut().for_each(|letter| letter.failing_since = None);
    }
}
