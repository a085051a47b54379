//! Writes the masks of a tensor's tiles in few bits, and reads them again.
//!
//! A tile with no zeros takes one bit, which is 0. An empty one takes two, and one like the last
//! three. Any other lists its live rows and columns, and then the rows that have further zeros:
//! each in its shortest form, or all with a bit for each value.

use crate::bits::{Bits, places};
use crate::mask::Mask;
use crate::tiling::SIDE;

/// A row is told by one of three short lists of places, or else by a bit for each value.
const KIND_BITS: usize = 2;
const COUNT_BITS: usize = 4;
const PLACE_BITS: usize = 6;

/// It remembers the last mask that was spelled out.
pub struct MaskCode(Mask);

impl MaskCode {
    pub const NEW: Self = Self(Mask::EMPTY);

    /// `full` is the tile's mask if it has no zeros.
    #[inline(always)]
    pub fn write(&mut self, mask: &Mask, full: &Mask, bits: &mut Bits) {
        if !bits.push_flag(mask.count != full.count)
            || bits.push_flag(mask.count == 0)
            || bits.push_flag(*mask == self.0)
        {
            return;
        }
        self.0.clone_from(mask);
        for (live, all) in
            [(mask.live_rows, full.live_rows), (mask.live_columns, full.live_columns)]
        {
            if bits.push_flag(live != all) {
                bits.push(live, all.count_ones() as usize);
            }
        }
        let crossing = |row: usize| mask.live_columns & full.rows[row];
        if !bits.push_flag(places(mask.live_rows).any(|row| mask.rows[row] != crossing(row))) {
            return;
        }
        let cost = |row: usize| {
            row_len(mask.rows[row], crossing(row)) as isize - reach(crossing(row)) as isize
        };
        if bits.push_flag(places(mask.live_rows).map(cost).sum::<isize>() >= 0) {
            if mask.live_rows == u64::MAX && reach(crossing(SIDE - 1)) == SIDE {
                return bits.push_words(&mask.rows);
            }
            return places(mask.live_rows)
                .for_each(|row| bits.push(mask.rows[row], reach(crossing(row))));
        }
        for row in places(mask.live_rows) {
            if bits.push_flag(mask.rows[row] != crossing(row)) {
                write_row(mask.rows[row], crossing(row), bits);
            }
        }
    }

    /// Any bits give a mask that lies within `full`.
    #[inline(always)]
    pub fn read<'a>(&'a mut self, full: &'a Mask, bits: &mut Bits) -> &'a Mask {
        if !bits.take_flag() {
            return full;
        }
        if bits.take_flag() {
            return &Mask::EMPTY;
        }
        if bits.take_flag() {
            let fits = (0..SIDE).all(|row| self.0.rows[row] & !full.rows[row] == 0);
            return if fits { &self.0 } else { &Mask::EMPTY };
        }
        let [live_rows, live_columns] = [full.live_rows, full.live_columns]
            .map(|all| if bits.take_flag() { bits.take(all.count_ones() as usize) } else { all });
        let (mut rows, is_scattered) = ([0; SIDE], bits.take_flag());
        let is_plain = is_scattered && bits.take_flag();
        if is_plain && live_rows == u64::MAX && reach(live_columns & full.rows[SIDE - 1]) == SIDE {
            rows = bits.take_words().map(|row| row & live_columns);
        } else {
            for row in places(live_rows) {
                rows[row] = live_columns & full.rows[row];
                if is_plain {
                    rows[row] &= bits.take(reach(rows[row]));
                } else if is_scattered && bits.take_flag() {
                    rows[row] &= read_row(rows[row], bits);
                }
            }
        }
        self.0 = Mask::new(rows);
        &self.0
    }
}

/// The bits that a row takes by itself, with its flags.
#[inline(always)]
fn row_len(live: u64, all: u64) -> usize {
    let count =
        (all ^ live).count_ones().min(live.count_ones()).min((live ^ live << 1).count_ones());
    if live == all {
        1
    } else {
        2 + reach(all).min(KIND_BITS + COUNT_BITS + PLACE_BITS * count as usize)
    }
}

/// The lists are of the zeros among `all`, of the live values, and of the edges between the two.
fn write_row(live: u64, all: u64, bits: &mut Bits) {
    let lists = [all ^ live, live, live ^ live << 1].into_iter().zip(0..);
    let (list, kind) = lists.min_by_key(|(list, _)| list.count_ones()).expect("there are three");
    let count = list.count_ones() as usize;
    if bits.push_flag(KIND_BITS + COUNT_BITS + PLACE_BITS * count < reach(all)) {
        let (mut code, mut len) = (kind | (count as u64) << KIND_BITS, KIND_BITS + COUNT_BITS);
        for place in places(list) {
            (code, len) = (code | (place as u64) << len, len + PLACE_BITS);
        }
        bits.push(code, len);
    } else {
        bits.push(live, reach(all));
    }
}

fn read_row(all: u64, bits: &mut Bits) -> u64 {
    if !bits.take_flag() {
        return bits.take(reach(all));
    }
    let kind = bits.take(KIND_BITS);
    let list = (0..bits.take(COUNT_BITS)).fold(0, |list, _| list | 1 << bits.take(PLACE_BITS));
    match kind {
        0 => all ^ list,
        1 => list,
        _ => places(list).fold(0, |live, edge| live ^ u64::MAX << edge),
    }
}

/// The places up to the last of `all`.
fn reach(all: u64) -> usize {
    SIDE - all.leading_zeros() as usize
}
