//! Holds each view's quorum against the last one's, and against what the operator has said.

use std::collections::{BTreeMap, BTreeSet};

use ringsum_protocol::{Absentee, Incarnation, Peer, Quorum, Reason, RingId, View};

use super::promise;
use crate::tokens::Name;

#[derive(Default)]
pub struct Words {
    /// The workers that the store has had the word on, by the ring whose view it then held.
    pub said: BTreeMap<RingId, BTreeSet<Incarnation>>,
}

impl Words {
    /// `next` has taken effect. The `leavers` have been told to leave.
    pub fn check(&self, last: &View, next: &View, leavers: &BTreeSet<Name>) {
        let (before, now, members) = (last.quorum, next.quorum, next.members.len());
        let Quorum { workers, min_workers, .. } = now;
        promise!("quorum", now.fixed_min() == before.fixed_min(), "{now:?} follows {before:?}");
        promise!("quorum", members.max(min_workers) <= workers, "{members} members of {now:?}");
        // A lone worker's quorum holds for two, even if it is left alone in the view that admits one.
        let kept = next.members.iter().filter(|it| last.rank_of(it.worker.incarnation).is_some());
        let was_alone = before.min_workers == 1 || kept.count() < 2;
        let is_a_pair = was_alone && (workers, min_workers) == (2, 1);
        let follows = now.is_fixed
            || next.is_short()
            || is_a_pair
            || min_workers == members.min(workers / 2 + 1);
        promise!("quorum", follows, "{members} members of {now:?}");

        let said = self.said.get(&last.ring).cloned().unwrap_or_default();
        let evicted = last.members.iter().map(|member| &member.worker);
        let evicted = Vec::from_iter(evicted.filter(|it| next.rank_of(it.incarnation).is_none()));
        let left = evicted.iter().filter(|it| leavers.contains(&Name::parse(&it.name))).count();
        let unnamed = last.members.iter().filter(|it| !said.contains(&it.worker.incarnation));
        let needed = match said.is_empty() {
            true => before.min_workers,
            false => before.min_workers.min(unnamed.count() / 2 + 1).max(before.floor()),
        };
        let is_backed = next.is_short() || members + left >= needed;
        promise!("quorum", is_backed, "{members} go on and {left} leave, of {before:?}");

        let is_written_off = last.absent.iter().any(|it| next.find(&it.worker.name).is_none());
        let was_awaited = |it: &Absentee| {
            last.absentee(&it.worker.name).is_some_and(|earlier| earlier.reason != Reason::Left)
        };
        let is_let_go = next
            .leavers()
            .any(|it| was_awaited(it) && leavers.contains(&Name::parse(&it.worker.name)));
        let lacked_founders = before.workers > places(last);
        let may_shrink =
            left > 0 || is_let_go || is_written_off || lacked_founders || !said.is_empty();
        promise!("quorum", may_shrink || workers >= before.workers, "{now:?} follows {before:?}");
        let has_left =
            |it: &&&Peer| next.absentee(&it.name).is_some_and(|it| it.reason == Reason::Left);
        let most = (before.workers - evicted.iter().filter(has_left).count())
            .max(members)
            .max(now.floor());
        promise!("quorum", next.is_short() || workers <= most, "{now:?} keeps a leaver's place");
        let places = places(next);
        promise!("quorum", next.is_short() || workers <= places, "{now:?} has {places} places");
    }
}

/// Those that a view can account for. Only an absentee has a timer, and can be said to be gone.
fn places(view: &View) -> usize {
    let is_out = |reason| matches!(reason, Reason::Left | Reason::MissedRollback | Reason::Gone);
    let awaited = view.absent.iter().filter(|it| !is_out(it.reason)).count();
    (view.members.len() + awaited).max(view.quorum.floor())
}
