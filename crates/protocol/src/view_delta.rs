//! A view as the changes to the one before it, so that its bytes do not grow with the ring.

use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::view::{Absentee, Member, Position, RingId, View, WriteOff};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewDelta {
    pub from: RingId,
    /// The new view, but for its lists.
    rest: View,
    members: Vec<Piece<Member>>,
    absent: Vec<Piece<Absentee>>,
    write_offs: Vec<Piece<WriteOff>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Piece<T> {
    Kept(Range<usize>),
    New(T),
}

impl ViewDelta {
    pub fn between(old: &View, new: &View) -> Self {
        let mut rest = new.clone();
        let members = pieces(&members_at(old, new.start), std::mem::take(&mut rest.members));
        let absent = pieces(&old.absent, std::mem::take(&mut rest.absent));
        let write_offs = pieces(&old.write_offs, std::mem::take(&mut rest.write_offs));
        Self { from: old.ring, rest, members, absent, write_offs }
    }

    pub fn to(&self) -> RingId {
        self.rest.ring
    }

    /// `None` if it was not made from `old`.
    pub fn apply(&self, old: &View) -> Option<View> {
        if (self.rest.run, self.from) != (old.run, old.ring) {
            return None;
        }
        let member =
            |rank| (rank < old.members.len()).then(|| old.member_at(rank, self.rest.start));
        Some(View {
            members: list(&self.members, old.members.len(), member)?,
            absent: list(&self.absent, old.absent.len(), |at| old.absent.get(at).cloned())?,
            write_offs: list(&self.write_offs, old.write_offs.len(), |at| {
                old.write_offs.get(at).cloned()
            })?,
            ..self.rest.clone()
        })
    }
}

fn members_at(view: &View, position: Position) -> Vec<Member> {
    (0..view.members.len()).map(|rank| view.member_at(rank, position)).collect()
}

/// Entries are compared by their bytes, since a norm may be NaN.
fn pieces<T: Serialize>(old: &[T], new: Vec<T>) -> Vec<Piece<T>> {
    let places: HashMap<_, _> = old.iter().map(encode).zip(0..).collect();
    let mut pieces = Vec::new();
    for entry in new {
        match (places.get(&encode(&entry)), pieces.last_mut()) {
            (Some(&at), Some(Piece::Kept(kept))) if kept.end == at => kept.end += 1,
            (Some(&at), _) => pieces.push(Piece::Kept(at..at + 1)),
            (None, _) => pieces.push(Piece::New(entry)),
        }
    }
    pieces
}

fn list<T: Clone>(
    pieces: &[Piece<T>],
    mut unused: usize,
    old: impl Fn(usize) -> Option<T>,
) -> Option<Vec<T>> {
    let mut list = Vec::with_capacity(unused + pieces.len());
    for piece in pieces {
        match piece {
            Piece::New(entry) => list.push(entry.clone()),
            Piece::Kept(kept) => {
                unused = unused.checked_sub(kept.len())?;
                for at in kept.clone() {
                    list.push(old(at)?);
                }
            }
        }
    }
    Some(list)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decide::tests::candidate;
    use crate::decide::{Decision, Proposal, StoreState, bootstrap};
    use crate::quorum::Quorum;
    use crate::reports::{Progress, Report, Reports};
    use crate::view::ResultDigest;

    /// After a step, one member dies and another worker is admitted.
    fn two_views(workers: usize) -> (View, View) {
        let founder = |id| candidate(&format!("w{id}"), id as u64, &[]).worker.into();
        let founders = Vec::from_iter((0..workers).map(founder));
        let old = bootstrap(&founders, Quorum::at_least(workers, 1), 0);
        let position = old.start.after(old.ring, ResultDigest::default());
        let mut reports = Reports::default();
        let survivors = (0..workers).filter(|&rank| rank != 7).collect();
        reports.reports.insert(Report { position, progress: Progress::Partial }, survivors);
        let decision = Decision {
            view: &old,
            reports: &reports,
            proposals: &[Proposal::Admit {
                candidate: candidate("w3a", 9999, &[]),
                ring: old.ring,
            }],
            inherited: &Default::default(),
            writer: 0,
            nonce: 1,
            memory: StoreState::Current,
            absent_had_time: true,
        };
        let new = decision.next_view().unwrap();
        (old, new)
    }

    #[test]
    fn a_delta_gives_the_same_view_in_as_few_bytes_in_any_ring() {
        for (old, new) in [16, 4096].map(two_views) {
            let delta = ViewDelta::between(&old, &new);
            assert_eq!(encode(&delta.apply(&old).unwrap()), encode(&new));
            assert!(encode(&delta).len() < 200 && delta.apply(&new).is_none());
        }
    }

    #[test]
    fn a_delta_that_keeps_more_than_there_was_is_refused() {
        let (old, new) = two_views(16);
        for kept in [vec![Piece::Kept(16..17)], vec![Piece::Kept(0..16); 2]] {
            assert!(
                ViewDelta { members: kept, ..ViewDelta::between(&old, &new) }.apply(&old).is_none()
            );
        }
    }
}
