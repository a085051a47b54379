//! The loops over all workers that each round of a `Job` makes. `job/ledger.py` explains the words.

use numpy::prelude::*;
use numpy::{PyArray2, PyReadonlyArray1, PyReadonlyArray2, PyReadwriteArray1, PyReadwriteArray4};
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

/// One turn of a step, and what it changes besides the hands.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct Turn<'py> {
    /// The one whose turn it is.
    optimizer: usize,
    playable_epoch: i64,
    /// None for indexed data.
    lanes: Option<usize>,
    /// Where each source's part of the 64-bit numbers ends.
    shares: Vec<f64>,
    /// By hand, the number of its next draw from a stream.
    drawn: PyReadwriteArray1<'py, i64>,
    /// By source, how many shards a hand is dealt.
    depths: PyReadwriteArray1<'py, i64>,
}

/// Has one hand play a card's next batch, and says whether that was its last.
type Play<'a> = &'a mut dyn FnMut(&mut [i64]) -> PyResult<bool>;

/// Whether some of a card's batches have had their first turn, and not their last.
fn is_between_turns(card: &[i64]) -> bool {
    card[POSITIONS] > card[card.len() - 1]
}

impl Turn<'_> {
    /// Multiples of the golden ratio spread evenly, so any run of draws has the mix's shares.
    fn source(&self, number: i64) -> usize {
        let number = (number as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        self.shares.partition_point(|&end| end < number as f64)
    }

    fn is_playable(&self, card: &[i64]) -> bool {
        card[EPOCH] <= self.playable_epoch
    }

    /// A first turn on indexed data. A card that awaits its later turns uses up a draw.
    fn play_in_order(&self, cards: &mut [&mut [i64]], most: usize, play: Play<'_>) -> PyResult<()> {
        let cards = cards.iter_mut().take(most);
        let mut due = cards.filter(|card| self.is_playable(card) && !is_between_turns(card));
        due.try_for_each(|card| play(card).map(drop))
    }

    /// A first turn on streams. It stops at a draw that it cannot make, which so stays the next.
    fn draw_shards(
        &mut self,
        hand: usize,
        cards: &mut [&mut [i64]],
        (lanes, most): (usize, usize),
        play: Play<'_>,
    ) -> PyResult<()> {
        let (first, sources) = (self.drawn.as_slice()?[hand], self.shares.len() + 1);
        let slots = cards.len() / sources;
        // For each slot that is still open, whether it may be drawn from.
        let mut open = Vec::from_iter(
            cards.iter().map(|card| self.is_playable(card).then(|| !is_between_turns(card))),
        );
        let (mut ended, mut made) = (vec![0; sources], 0);
        while made < most as i64 {
            let source = self.source(first + made);
            let own = source * slots..(source + 1) * slots;
            let mut held = own.filter(|&slot| open[slot].is_some()).take(lanes);
            let lane = ((first + made) as usize).checked_rem(held.clone().count());
            let slot = lane.and_then(|lane| held.nth(lane));
            let Some(slot) = slot.filter(|&slot| open[slot] == Some(true)) else { break };
            if play(cards[slot])? {
                (open[slot], ended[source]) = (None, ended[source] + 1);
            }
            made += 1;
        }
        self.drawn.as_slice_mut()?[hand] += made;
        for (depth, ended) in self.depths.as_slice_mut()?.iter_mut().zip(ended) {
            if 2 * ended > *depth {
                let twice_a_whole_step = 2 * ended * most as i64 / made;
                *depth = twice_a_whole_step.min(most as i64).max(*depth);
            }
        }
        Ok(())
    }

    /// A later turn has the batches that the turn before has had, whichever worker that was on.
    fn catch_up(&self, cards: &mut [&mut [i64]], mut most: usize, play: Play<'_>) -> PyResult<()> {
        let own = POSITIONS + self.optimizer;
        for card in cards.iter_mut().filter(|card| self.is_playable(card)) {
            while most > 0 && card[own] < card[own - 1] {
                most -= 1;
                if play(card)? {
                    break;
                }
            }
        }
        Ok(())
    }
}

/// Moves the hands of `seats` on by one turn. Returns each batch's seat, epoch, unit and position.
///
/// `most` and `checksums` have a row for each of `seats`. So has `ends`, which says whether a draw
/// ended its shard, unless it is a function that finds that out.
#[pyfunction]
pub fn play_hands<'py>(
    mut hands: Hands<'py>,
    seats: PyReadonlyArray1<'py, i64>,
    mut turn: Turn<'py>,
    ends: &Bound<'py, PyAny>,
    most: PyReadonlyArray1<'py, i64>,
    checksums: Option<PyReadonlyArray2<'py, i64>>,
) -> PyResult<Bound<'py, PyArray2<i64>>> {
    let ([_, sources, slots, columns], values) = shape_and_values(&mut hands)?;
    let (most, own, lanes) = (most.as_slice()?, POSITIONS + turn.optimizer, turn.lanes);
    let ended = ends.extract::<PyReadonlyArray2<'py, bool>>().ok();
    let ended = ended.as_ref().map(|each| each.as_array());
    let checksums = checksums.as_ref().map(|each| each.as_array());
    let checksums = checksums.filter(|each| own == POSITIONS && !each.is_empty());

    let (mut due, size) = (Vec::new(), sources * slots * columns);
    for (row, &seat) in seats.as_slice()?.iter().enumerate() {
        let (hand, most, before) = (seat as usize, most[row] as usize, due.len());
        let mut cards = Vec::from_iter(values[hand * size..][..size].chunks_exact_mut(columns));
        let mut play = |card: &mut [i64]| {
            let (draw, at) = (due.len() - before, card[own]);
            let is_last = match &ended {
                _ if lanes.is_none() => true,
                Some(ended) => ended[[row, draw]],
                None => ends.call1((draw, card[EPOCH], card[UNIT], at))?.is_truthy()?,
            };
            if let Some(checksums) = &checksums {
                card[CHECKSUM] = checksums[[row, draw]];
            }
            due.push([seat, card[EPOCH], card[UNIT], at]);
            card[own] = at + 1;
            if is_last && own == columns - 1 {
                card.fill(NONE);
            }
            Ok(is_last)
        };
        match lanes {
            _ if own > POSITIONS => turn.catch_up(&mut cards, most, &mut play)?,
            Some(lanes) => turn.draw_shards(hand, &mut cards, (lanes, most), &mut play)?,
            None => turn.play_in_order(&mut cards, most, &mut play)?,
        }
    }
    due.sort_by_key(|&[seat, ..]| seat);
    let shape = [due.len(), 4];
    due.into_flattened().into_pyarray(ends.py()).reshape(shape)
}

/// The epoch of each slot that one source has in each hand.
fn epochs_of<'a>(
    hands: &'a mut Hands<'_>,
    source: usize,
) -> PyResult<impl Iterator<Item = impl Iterator<Item = i64> + use<'a>> + use<'a>> {
    let ([_, sources, slots, columns], values) = shape_and_values(hands)?;
    let hands = values.chunks_exact(slots * columns).skip(source).step_by(sources);
    Ok(hands.map(move |hand| hand.chunks_exact(columns).map(|card| card[EPOCH])))
}

#[pyfunction]
pub fn oldest_epoch(mut hands: Hands<'_>, source: usize) -> PyResult<i64> {
    Ok(epochs_of(&mut hands, source)?.flatten().min().unwrap_or(NONE))
}

/// How many more cards of a source would give each hand `depth` of them.
pub fn lacking(hands: &mut Hands<'_>, source: usize, depth: usize) -> PyResult<usize> {
    let held = epochs_of(hands, source)?.map(|hand| hand.filter(|&epoch| epoch != NONE).count());
    Ok(held.map(|held| depth.saturating_sub(held)).sum())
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

/// Puts `cards` into a source's empty slots before `depth`: first all hands' first, and so on.
pub fn fill_hands(
    hands: &mut Hands<'_>,
    source: usize,
    cards: &[i64],
    depth: usize,
    first_seat: usize,
) -> PyResult<()> {
    let ([count, sources, slots, columns], values) = shape_and_values(hands)?;
    let mut cards = cards.chunks_exact(columns);
    for slot in 0..depth {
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
