//! The values of a hand-over: which lie in which part, and how an attempt adds them to a residual.
//!
//! A residual is cut into *groups* of 64 *runs*, and each part has one run of each group. So every
//! heir gets a little of every tile. A step repays each member's debt in a tile at a fixed rate, and
//! whole tiles would pile up on single members: journal/handing-over-a-residual.md.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use ringsum_codec::Fate;
use ringsum_protocol::encoding::encode;
use ringsum_protocol::{Heir, Parts, Portion, Portions, Position, Stamp};
use xxhash_rust::xxh3::xxh3_64;

use super::Workspace;
use super::discard::predates_discard;

const RUN_VALUES: usize = 64;
const RUN_BYTES: usize = size_of::<f32>() * RUN_VALUES;
const GROUP_VALUES: usize = RUN_VALUES * Parts::COUNT;

/// What a leaver knows of the residual that it hands over.
#[derive(Default)]
pub(super) struct Estate {
    /// The segments of this version that have passed their checksums. Each is read for many heirs.
    checked: (Option<Stamp>, BTreeSet<usize>),
    pub is_leaving: bool,
    /// The tensors that it has written off.
    stale: Vec<usize>,
}

/// Where each of these parts has its run of a group. That varies, or a part would have whole columns.
fn runs(parts: Parts, group: usize) -> impl Iterator<Item = Range<usize>> {
    let turn = xxh3_64(&group.to_le_bytes()) as usize % Parts::COUNT;
    let start = move |part| group * GROUP_VALUES + (part + turn) % Parts::COUNT * RUN_VALUES;
    parts.iter().map(start).map(|start| start..start + RUN_VALUES)
}

fn overlap(one: &Range<usize>, other: &Range<usize>) -> Range<usize> {
    let start = one.start.clamp(other.start, other.end);
    start..one.end.clamp(start, other.end)
}

/// Where `one` overlaps `other`, counted from the start of that.
fn within(one: &Range<usize>, other: &Range<usize>) -> Range<usize> {
    let shared = overlap(one, other);
    shared.start - other.start..shared.end - other.start
}

/// `residual` holds the values of the whole from `start` on.
pub fn zero_parts(parts: Parts, residual: &mut [f32], start: usize) {
    let values = start..start + residual.len();
    for group in start / GROUP_VALUES..values.end.div_ceil(GROUP_VALUES) {
        runs(parts, group).for_each(|run| residual[within(&run, &values)].fill(0.0));
    }
}

/// What an attempt changes in the residual that it reads.
pub struct Inheritance {
    gone: Parts,
    /// Each with the values of the tensors that are stale, or have been discarded since.
    portions: Vec<(Portion, Vec<Range<usize>>)>,
    groups_in_a_segment: usize,
}

impl Inheritance {
    /// `residual` holds these `values` of the whole.
    pub fn apply(&self, residual: &mut [f32], values: Range<usize>) {
        zero_parts(self.gone, residual, values.start);
        for group in values.start / GROUP_VALUES..values.end.div_ceil(GROUP_VALUES) {
            for (Portion { parts, segments, .. }, void) in &self.portions {
                let segment = &segments[group / self.groups_in_a_segment];
                let (theirs, _) = segment.as_chunks::<RUN_BYTES>();
                let theirs = &theirs[group % self.groups_in_a_segment * parts.count()..];
                for (run, bytes) in runs(*parts, group).zip(theirs) {
                    let mut theirs: [f32; RUN_VALUES] = bytemuck::pod_read_unaligned(bytes);
                    let later = &void[void.partition_point(|it| it.end <= run.start)..];
                    for tensor in later.iter().take_while(|it| it.start < run.end) {
                        theirs[within(tensor, &run)].fill(0.0);
                    }
                    let ours = &mut residual[within(&run, &values)];
                    let theirs = &theirs[within(&values, &run)];
                    ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours += theirs);
                }
            }
        }
    }
}

impl Workspace {
    /// Keeps heirs from taking the debts that no step would repay, and says so if there are any.
    pub fn prepare_to_leave(&self) -> Option<String> {
        let estate = &mut *self.estate.lock();
        (estate.is_leaving, estate.stale) = (true, self.debts.stale(true));
        self.why_stale(&estate.stale)
    }

    fn groups_in_a_segment(&self) -> usize {
        self.codec.layout().buffer_len().div_ceil(GROUP_VALUES).div_ceil(self.portions().segments)
    }

    /// The values that an attempt at `step` must not take from a portion. `None` if it is malformed.
    fn void_in(&self, portion: &Portion, step: u64) -> Option<Vec<Range<usize>>> {
        let values_bytes = self.groups_in_a_segment() * portion.parts.count() * RUN_BYTES;
        let mut ends = portion.segments.iter().map(|segment| segment.get(values_bytes..));
        let (known, stale): (Vec<usize>, Vec<usize>) =
            postcard::from_bytes(ends.try_fold(&[][..], |_, end| end)?).ok()?;
        let mut void = Vec::new();
        for tensor in 0..self.codec.fates().len() {
            let knew = known.binary_search(&tensor).is_ok();
            let (is_void, was_unaware) =
                predates_discard(&self.codec, tensor, (step, portion.step), knew);
            let is_void = is_void || stale.binary_search(&tensor).is_ok();
            void.extend(is_void.then(|| self.codec.layout().tensor_values(tensor)));
            if was_unaware {
                let why = "is dropped, since it comes from a leaver that missed a discard";
                self.residual.note_dropped(why);
            }
        }
        Some(void)
    }
}

impl Heir for Workspace {
    fn portions(&self) -> Portions {
        Portions::of(size_of::<f32>() * self.codec.layout().buffer_len())
    }

    /// The runs, group by group, then the tensors whose discard we knew of in our last step, and
    /// then the stale ones.
    fn read_parts(&self, parts: Parts, segment: usize) -> Option<Bytes> {
        let (all, count) = (0..self.codec.layout().buffer_len(), self.groups_in_a_segment());
        let first = segment.min(self.portions().segments) * count;
        let values_of = |groups: Range<usize>| {
            overlap(&(groups.start * GROUP_VALUES..groups.end * GROUP_VALUES), &all)
        };
        let Estate { checked: (stamp, checked), stale, .. } = &mut *self.estate.lock();
        if std::mem::replace(stamp, self.residual.stamp()) != *stamp {
            checked.clear();
        }
        let is_intact = || self.residual.is_intact(&self.codec, values_of(first..first + count));
        (checked.contains(&segment) || is_intact()).then(|| checked.insert(segment))?;

        let fates = self.fates_of_residual().iter().enumerate();
        let known = fates.filter(|(_, fate)| **fate == Fate::Discarded).map(|(tensor, _)| tensor);
        let end = encode(&(Vec::from_iter(known), stale));
        let mut bytes = Vec::with_capacity(count * parts.count() * RUN_BYTES + end.len());
        for group in first..first + count {
            let place = values_of(group..group + 1);
            let values = self.residual.values(place.clone());
            for run in runs(parts, group) {
                let padded = bytes.len() + RUN_BYTES;
                bytes.extend_from_slice(bytemuck::cast_slice(&values[within(&run, &place)]));
                bytes.resize(padded, 0);
            }
        }
        bytes.extend(end);
        Some(bytes.into())
    }

    fn inherit(&mut self, at: Position, gone: Parts, portions: &[Portion]) -> bool {
        let with_void = |it: &Portion| Some((it.clone(), self.void_in(it, at.step)?));
        let taken: Option<_> = portions.iter().map(with_void).collect();
        let (takes, portions): (_, Vec<_>) = (taken.is_some(), taken.unwrap_or_default());
        let groups_in_a_segment = self.groups_in_a_segment();
        self.residual.inheritance = (gone != Parts::NONE || !portions.is_empty())
            .then_some(Inheritance { gone, portions, groups_in_a_segment });
        takes
    }
}
