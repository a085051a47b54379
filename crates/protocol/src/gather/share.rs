//! What some of the members have given to a collective. That of all is its answer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::Fold;
use crate::set::MemberSet;

/// Of one collective's distinct parts and its values, together.
pub const MOST_BYTES: usize = 64 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// Each distinct part once, with the members that gave it.
    parts: BTreeMap<ByteBuf, MemberSet>,
    /// `None` if the members gave different folds, or arrays of different lengths.
    values: Option<(Option<Fold>, ByteBuf)>,
    /// It came to more than [`MOST_BYTES`], and holds nothing.
    pub is_too_large: bool,
}

impl Share {
    pub(super) fn of(rank: usize, part: Vec<u8>, values: Option<(Fold, Vec<u8>)>) -> Self {
        let (fold, values) = values.unzip();
        let share = Self {
            parts: [(part.into(), MemberSet::from_iter([rank]))].into(),
            values: Some((fold, values.unwrap_or_default().into())),
            is_too_large: false,
        };
        share.within_limit()
    }

    pub(super) fn merge(mut self, other: &Self) -> Self {
        for (part, givers) in &other.parts {
            match self.parts.get_mut(part) {
                Some(known) => _ = known.merge(givers),
                None => _ = self.parts.insert(part.clone(), givers.clone()),
            }
        }
        match (&mut self.values, &other.values) {
            (Some((ours, total)), Some((theirs, values)))
                if ours == theirs && total.len() == values.len() =>
            {
                ours.iter().for_each(|fold| fold.apply(total, values));
            }
            _ => self.values = None,
        }
        self.is_too_large |= other.is_too_large;
        self.within_limit()
    }

    fn within_limit(self) -> Self {
        let parts = self.parts.keys().map(|part| part.len()).sum::<usize>();
        match self.is_too_large || parts + self.values().map_or(0, <[u8]>::len) > MOST_BYTES {
            true => Self { is_too_large: true, ..Self::default() },
            false => self,
        }
    }

    /// Each distinct part, with the ranks of the members that gave it.
    pub fn parts(&self) -> impl Iterator<Item = (&[u8], impl Iterator<Item = usize>)> {
        self.parts.iter().map(|(part, givers)| (&part[..], givers.iter()))
    }

    pub fn values(&self) -> Option<&[u8]> {
        self.values.as_ref().map(|(_, values)| &values[..])
    }

    /// Whether it names only ranks in a ring of this size.
    pub(super) fn fits(&self, members: usize) -> bool {
        self.parts.values().all(|givers| givers.fits(members))
    }
}
