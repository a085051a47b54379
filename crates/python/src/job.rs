//! The loops over all workers that each round of a `Job` makes. `job/ledger.py` explains the words.

use numpy::prelude::*;
use numpy::{PyArray2, PyReadonlyArray1, PyReadonlyArray2, PyReadwriteArray4};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict};

pub const EPOCH: usize = 0;
const UNIT: usize = 1;
pub const CHECKSUM: usize = 2;
const POSITIONS: usize = 3;
/// Every value of an empty slot.
pub const NONE: i64 = 1 << 62;

/// By seat, source, slot and column.
pub type Hands<'py> = PyReadwriteArray4<'py, i64>;

pub fn shape_and_values<'a>(hands: &'a mut Hands<'_>) -> PyResult<([usize; 4], &'a mut [i64])> {
    let view = hands.as_array_mut();
    let shape = view.dim().into();
    Ok((shape, view.into_slice().ok_or_else(|| PyValueError::new_err("hands are not in C order"))?))
}

/// One turn of a step.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct Turn {
    /// The step's first draw, counted over all steps.
    tick: u64,
    /// The one whose turn it is.
    optimizer: usize,
    playable_epoch: i64,
    /// None for indexed data.
    lanes: Option<usize>,
    /// Where each source's part of the 64-bit numbers ends.
    shares: Vec<f64>,
    seats: u64,
}

impl Turn {
    /// Multiples of the golden ratio spread evenly, so that every step has the mix's shares.
    fn source(&self, seat: i64, tick: u64) -> usize {
        let number = (tick * self.seats + seat as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        self.shares.partition_point(|&end| end < number as f64)
    }

    /// `next` has the position that is next drawn in each slot of one source, or `NONE`.
    fn slot(&self, next: &[i64], draw: usize, tick: u64) -> Option<usize> {
        let Some(lanes) = self.lanes else { return (*next.get(draw)? != NONE).then_some(draw) };
        let mut held = (0..next.len()).filter(|&slot| next[slot] != NONE).take(lanes);
        let lane = tick.checked_rem(held.clone().count() as u64)?;
        held.nth(lane as usize)
    }
}

/// Moves the hands of `seats` on by one turn. Returns each batch's seat, epoch, unit and position.
///
/// Every turn of a step draws the same batches. One is due if the turn before has had it, and this
/// one has not. So one whose worker was lost between two turns has only the later ones elsewhere.
///
/// `hands` begins at `first_seat`. `most` and `checksums` have a row for each of `seats`. So has
/// `ends`, which says whether a draw ended its shard, unless it is a function that finds that out.
#[pyfunction]
pub fn play_hands<'py>(
    mut hands: Hands<'py>,
    first_seat: i64,
    seats: PyReadonlyArray1<'py, i64>,
    turn: Turn,
    ends: &Bound<'py, PyAny>,
    most: PyReadonlyArray1<'py, i64>,
    checksums: Option<PyReadonlyArray2<'py, i64>>,
) -> PyResult<Bound<'py, PyArray2<i64>>> {
    let ([count, sources, slots, columns], values) = shape_and_values(&mut hands)?;
    let (seats, most, own) = (seats.as_slice()?, most.as_slice()?, turn.optimizer);
    let ended = ends.extract::<PyReadonlyArray2<'py, bool>>().ok();
    let ended = ended.as_ref().map(|each| each.as_array());
    let checksums = checksums.as_ref().map(|each| each.as_array());
    let checksums = checksums.filter(|each| own == 0 && !each.is_empty());

    let position =
        |card: &[i64]| if card[EPOCH] <= turn.playable_epoch { card[columns - 1] } else { NONE };
    let mut next: Vec<i64> = values.chunks_exact(columns).map(position).collect();
    let draws = most.iter().max().map_or(0, |&most| most as usize);
    let (mut due, mut due_so_far) = (vec![[NONE; 4]; count * draws], vec![0; count]);
    for draw in 0..draws {
        let tick = turn.tick + draw as u64;
        for (row, &seat) in seats.iter().enumerate() {
            let hand = (seat - first_seat) as usize;
            let start = (hand * sources + turn.source(seat, tick)) * slots;
            let may_draw = (draw as i64) < most[row];
            let place = match turn.slot(&next[start..][..slots], draw, tick) {
                Some(slot) if may_draw => start + slot,
                _ => continue,
            };
            let (card, at) = (&mut values[place * columns..][..columns], next[place]);
            let is_last = match &ended {
                _ if turn.lanes.is_none() => true,
                Some(ended) => ended[[row, draw]],
                None => ends.call1((draw, card[EPOCH], card[UNIT], at))?.is_truthy()?,
            };
            next[place] = if is_last { NONE } else { at + 1 };

            if card[POSITIONS + own] != at || (own > 0 && card[POSITIONS + own - 1] <= at) {
                continue;
            }
            if let Some(checksums) = &checksums {
                card[CHECKSUM] = checksums[[row, due_so_far[hand]]];
            }
            due[hand * draws + draw] = [seat, card[EPOCH], card[UNIT], at];
            due_so_far[hand] += 1;
            card[POSITIONS + own] = at + 1;
            if is_last && POSITIONS + own == columns - 1 {
                card.fill(NONE);
            }
        }
    }
    due.retain(|[seat, ..]| *seat != NONE);
    let shape = [due.len(), 4];
    due.into_flattened().into_pyarray(ends.py()).reshape(shape)
}

#[pyfunction]
pub fn oldest_epoch(mut hands: Hands<'_>, source: usize) -> PyResult<i64> {
    Ok(survey(&mut hands, source)?.0)
}

/// A source's oldest epoch in any hand, and its number of empty slots.
pub fn survey(hands: &mut Hands<'_>, source: usize) -> PyResult<(i64, usize)> {
    let ([_, sources, slots, columns], values) = shape_and_values(hands)?;
    let hands = values.chunks_exact(slots * columns).skip(source).step_by(sources);
    let epochs = hands.flat_map(|hand| (0..slots).map(|slot| hand[slot * columns + EPOCH]));
    Ok(epochs.fold((NONE, 0), |(oldest, empty), epoch| {
        (oldest.min(epoch), empty + usize::from(epoch == NONE))
    }))
}

#[pyfunction]
pub fn tidy_hands(mut hands: Hands<'_>, lanes: usize) -> PyResult<()> {
    (0..hands.shape()[1]).try_for_each(|source| tidy(&mut hands, source, lanes))
}

/// Puts a source's oldest cards first, but behind the shards that are being read in `lanes`.
pub fn tidy(hands: &mut Hands<'_>, source: usize, lanes: usize) -> PyResult<()> {
    let ([_, sources, slots, columns], values) = shape_and_values(hands)?;
    let (mut order, mut before) = (Vec::new(), vec![0; slots * columns]);
    for hand in values.chunks_exact_mut(slots * columns).skip(source).step_by(sources) {
        order.clear();
        order.extend((0..slots).map(|slot| match hand[slot * columns + EPOCH] {
            epoch if slot < lanes && epoch != NONE => (-1, slot),
            epoch => (epoch, slot),
        }));
        if !order.is_sorted_by_key(|&(key, _)| key) {
            order.sort_by_key(|&(key, _)| key);
            before.copy_from_slice(hand);
            for (card, (_, slot)) in hand.chunks_exact_mut(columns).zip(&order) {
                card.copy_from_slice(&before[slot * columns..][..columns]);
            }
        }
    }
    Ok(())
}

/// Puts `cards` into a source's empty slots: first all hands' first slots, and so on.
pub fn fill_hands(
    hands: &mut Hands<'_>,
    source: usize,
    cards: &[i64],
    first_seat: usize,
) -> PyResult<()> {
    let ([count, sources, slots, columns], values) = shape_and_values(hands)?;
    let mut cards = cards.chunks_exact(columns);
    for slot in 0..slots {
        for hand in (0..count).map(|at| (first_seat + at) % count) {
            let place = &mut values[((hand * sources + source) * slots + slot) * columns..];
            if place[EPOCH] == NONE {
                let Some(card) = cards.next() else { return Ok(()) };
                place[..columns].copy_from_slice(card);
            }
        }
    }
    Ok(())
}

/// Cuts up notes. Each has a head of `size` bytes, and then `draw_size` bytes for each draw.
/// After the head's first byte, two for each process give its number of draws.
///
/// Returns the heads in a row, all processes' draws padded to one length, and by name the rest of
/// the notes that have more.
#[pyfunction]
pub fn split_notes<'py>(
    notes: &Bound<'py, PyDict>,
    size: usize,
    processes: usize,
    draw_size: usize,
) -> PyResult<(Vec<u8>, Vec<u8>, Bound<'py, PyDict>)> {
    let (mut heads, rests) = (Vec::with_capacity(notes.len() * size), PyDict::new(notes.py()));
    let (mut draws, mut lengths) = (Vec::new(), Vec::new());
    for (name, note) in notes {
        let mut rest = note.cast::<PyBytes>()?.as_bytes();
        let mut cut = |size| {
            let part = rest.split_off(..size);
            part.ok_or_else(|| PyValueError::new_err(format!("{name}'s note is too short")))
        };
        let head = cut(size)?;
        heads.extend_from_slice(head);
        for taken in head[1..].chunks_exact(2).take(processes) {
            let part = cut(usize::from(u16::from_le_bytes([taken[0], taken[1]])) * draw_size)?;
            draws.extend_from_slice(part);
            lengths.push(part.len());
        }
        if !rest.is_empty() {
            rests.set_item(name, rest)?;
        }
    }
    let (longest, mut start) = (lengths.iter().copied().max().unwrap_or(0), 0);
    let mut padded = vec![0; lengths.len() * longest];
    for (row, length) in lengths.into_iter().enumerate() {
        padded[row * longest..][..length].copy_from_slice(&draws[start..][..length]);
        start += length;
    }
    Ok((heads, padded, rests))
}
