//! Some numbered rows of a table, which travel in place of an exact tensor's values.
//!
//! That tensor only stands in for the table: a hash of a row's number picks a place in it, and so a
//! chunk. To the codec it is absent. See journal/rows-in-a-frame.md.
//!
//! A frame has a *section* for each such tensor: the tensor, the width and the number of rows, and
//! then a *record* for each row, which is its number and its values. All are 4 bytes long.

use std::collections::BTreeMap;
use std::ops::Range;

use ringsum_codec::{Dtype, Layout, Source};
use ringsum_engine::Chunk;
use ringsum_protocol::{BadValue, Frame};

use super::{Gradient, Readable, body};

/// A table's records may have so many times the bytes of its stand-in. So no frame, and no shard of
/// the history, is larger than a flush can make it.
pub const ROWS_EXPANSION: usize = 16;
/// Only a table that breaks that rule has more in one chunk.
pub const MOST_ROWS_BYTES: usize = 32 << 20;
const WORD: usize = size_of::<u32>();

/// One member's rows. Several may have one number.
pub struct Rows {
    width: usize,
    /// In the order of their [`place`].
    records: Vec<u8>,
    is_finite: bool,
}

impl Rows {
    pub fn of_floats(numbers: &[u32], width: usize, values: &[f32], factor: f32) -> Self {
        let mut rows = Self::of_bytes(numbers, width, bytemuck::cast_slice(values));
        for record in rows.records.chunks_exact_mut(record_len(width)) {
            rows.is_finite &= rewrite(&mut record[WORD..], std::iter::repeat(factor), |a, b| a * b);
        }
        rows
    }

    /// They arrive unchanged, provided that no other row has the same number.
    pub fn of_bytes(numbers: &[u32], width: usize, bytes: &[u8]) -> Self {
        assert_eq!(bytes.len(), numbers.len() * width * WORD);
        let mut order = Vec::from_iter(0..numbers.len());
        order.sort_by_key(|&at| place(numbers[at]));
        let mut records = Vec::with_capacity(numbers.len() * record_len(width));
        for at in order {
            records.extend(numbers[at].to_le_bytes());
            records.extend_from_slice(&bytes[at * width * WORD..][..width * WORD]);
        }
        Self { width, records, is_finite: true }
    }

    /// The records that fall in this `part` of a stand-in with `len` values.
    fn within(&self, part: Range<usize>, len: usize) -> &[u8] {
        let size = record_len(self.width);
        let first_from = |value: usize| {
            let (mut low, mut high) = (0, self.records.len() / size);
            while low < high {
                let middle = low.midpoint(high);
                let place = place(word(&self.records[middle * size..]));
                match ((u128::from(place) * len as u128) >> u32::BITS) < value as u128 {
                    true => low = middle + 1,
                    false => high = middle,
                }
            }
            low * size
        };
        &self.records[first_from(part.start)..first_from(part.end)]
    }
}

impl Readable for Rows {
    /// For a digest, and not for the codec.
    fn source(&self) -> Source<'_> {
        Source { dtype: Dtype::Float32, bytes: &self.records, factor: 1.0 }
    }

    fn rows(&self) -> Option<&Rows> {
        Some(self)
    }
}

/// The sum of one tensor's rows, in the order of their numbers.
pub struct RowSum<'a> {
    pub width: usize,
    pub rows: Vec<(u32, &'a [u8])>,
}

/// By tensor, all that a step's result holds.
pub(super) fn sums(result: &[Frame]) -> BTreeMap<usize, RowSum<'_>> {
    let mut sums = BTreeMap::new();
    for section in result.iter().flat_map(sections) {
        let empty = RowSum { width: section.width, rows: Vec::new() };
        sums.entry(section.tensor).or_insert(empty).rows.extend(section.rows());
    }
    sums.values_mut().for_each(|sum| sum.rows.sort_unstable_by_key(|&(number, _)| number));
    sums
}

/// The sections of our message for a chunk: its children's rows and ours, each number once.
pub(super) fn merge(
    layout: &Layout,
    chunk: &Chunk,
    gradients: &[Option<Gradient>],
    children: &[Frame],
) -> Result<Vec<u8>, BadValue> {
    let bad = |tensor: usize, is_overflow| BadValue {
        tensor: layout.tensors().get(tensor).map_or_else(String::new, |it| it.name.clone()),
        is_overflow,
    };
    let mut parts = Vec::from_iter(children.iter().flat_map(sections));
    for (tensor, gradient) in chunk.tensors.clone().zip(gradients) {
        let Some(rows) = gradient.as_deref().and_then(Readable::rows) else { continue };
        if !rows.is_finite {
            return Err(bad(tensor, false));
        }
        let (all, here) = (layout.tensor_values(tensor), layout.values(chunk.blocks.clone()));
        let part = here.start.saturating_sub(all.start)..here.end.saturating_sub(all.start);
        let records = rows.within(part.clone(), all.len());
        // The first chunk shows that the tensor was added, if only with no rows.
        if part.start == 0 || !records.is_empty() {
            parts.push(Section { tensor, width: rows.width, records });
        }
    }
    parts.sort_by_key(|part| part.tensor);
    let mut merged = Vec::new();
    for parts in parts.chunk_by(|a, b| a.tensor == b.tensor) {
        if !write_sum(parts, &mut merged) || merged.len() > MOST_ROWS_BYTES {
            return Err(bad(parts[0].tensor, true));
        }
    }
    Ok(merged)
}

/// Appends a section, and returns whether the `parts` had a finite sum.
fn write_sum(parts: &[Section<'_>], to: &mut Vec<u8>) -> bool {
    let Section { tensor, width, .. } = parts[0];
    let mut rows = Vec::from_iter(parts.iter().flat_map(Section::rows));
    rows.sort_by_key(|&(number, _)| place(number));
    let alike = || rows.chunk_by(|a, b| a.0 == b.0);
    let (count, mut is_sound) = (alike().count(), parts.iter().all(|part| part.width == width));
    to.reserve(3 * WORD + count * record_len(width));
    to.extend([tensor, width, count].into_iter().flat_map(|it| (it as u32).to_le_bytes()));
    for rows in alike() {
        to.extend(rows[0].0.to_le_bytes());
        let start = to.len();
        to.extend_from_slice(rows[0].1);
        for (_, values) in &rows[1..] {
            let values = values.as_chunks().0.iter().map(|&value| f32::from_le_bytes(value));
            is_sound &= rewrite(&mut to[start..], values, |a, b| a + b);
        }
    }
    is_sound
}

/// Combines some floats with `others` in place, and returns whether they are then finite.
fn rewrite(
    floats: &mut [u8],
    others: impl Iterator<Item = f32>,
    combine: impl Fn(f32, f32) -> f32,
) -> bool {
    floats.as_chunks_mut().0.iter_mut().zip(others).fold(true, |is_finite, (bytes, other)| {
        let value = combine(f32::from_le_bytes(*bytes), other);
        *bytes = value.to_le_bytes();
        is_finite & value.is_finite()
    })
}

struct Section<'a> {
    tensor: usize,
    width: usize,
    records: &'a [u8],
}

impl<'a> Section<'a> {
    fn rows(&self) -> impl Iterator<Item = (u32, &'a [u8])> + use<'a> {
        self.records.chunks_exact(record_len(self.width)).map(|it| (word(it), &it[WORD..]))
    }
}

/// They end at any that is cut short.
fn sections(frame: &Frame) -> impl Iterator<Item = Section<'_>> {
    let mut rest = body::rows(frame.body());
    std::iter::from_fn(move || {
        let head = rest.split_off(..3 * WORD)?;
        let [tensor, width, count] = [0, 1, 2].map(|at| word(&head[at * WORD..]) as usize);
        let records = rest.split_off(..count.checked_mul(record_len(width))?)?;
        Some(Section { tensor, width, records })
    })
}

/// Fibonacci hashing spreads any run of numbers evenly, so the busy first rows have many owners.
fn place(number: u32) -> u32 {
    number.wrapping_mul(0x9E37_79B1)
}

fn record_len(width: usize) -> usize {
    WORD * (1 + width)
}

fn word(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(*bytes.first_chunk().expect("a record or a head is that long"))
}
