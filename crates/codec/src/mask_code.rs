//! Writes a run's masks in few bits, and reads them again.
//!
//! Zeros mostly fill rows or columns. So a mask is cut where rows end, and each part is all zeros,
//! or as in the row above, for a bit or two. Any other is a short list of places, or else a bit
//! for each value.

use crate::bits::Bits;
use crate::layout::{BLOCK_LEN, Layout, Run};
use crate::mask::Mask;

/// A row of this length pays little for its bit or two.
const LONG_ROW: usize = 32;
/// Shorter rows are taken several at a time.
const SHORTEST_ROW: usize = 8;
const GUESS_BITS: usize = 2;
const COUNT_BITS: usize = 5;
const PLACE_BITS: usize = 8;

pub struct MaskCode {
    run: Run,
    columns: usize,
    /// By column, whether it was zero in the last row that had both zeros and other values. A run
    /// that is shorter than a row has no use for that.
    above: Option<Bits>,
}

impl MaskCode {
    pub fn new(layout: &Layout, run: Run) -> Self {
        let columns = row_len(&layout.tensors()[run.tensor].shape);
        Self { run, columns, above: (columns < run.values().len()).then(Bits::default) }
    }

    /// Blocks are written in order, and any may be left out.
    pub fn write(&mut self, index: usize, mask: Mask, bits: &mut Bits) {
        for (start, column, len) in parts(self.run, self.columns, index) {
            let (part, guesses) = (mask.part(start, len), self.guesses(column, len));
            if bits.push_flag(part == guesses[0]) || bits.push_flag(part == guesses[1]) {
                continue;
            }
            let misses = guesses.map(|guess| guess.xor(part)).into_iter().zip(0..);
            let (misses, guess) = misses.min_by_key(|(it, _)| it.count()).expect("there are three");
            if COUNT_BITS + PLACE_BITS * misses.count() < len {
                bits.push(guess, GUESS_BITS);
                bits.push(misses.count() as u64, COUNT_BITS);
                misses.for_each_place(|place| bits.push(place as u64, PLACE_BITS));
            } else {
                bits.push(guesses.len() as u64, GUESS_BITS);
                part.write(len, bits);
            }
            self.remember(column, len, part);
        }
    }

    pub fn read(&mut self, index: usize, bits: &mut Bits) -> Mask {
        let mut mask = Mask::NONE;
        for (start, column, len) in parts(self.run, self.columns, index) {
            mask = mask.xor(self.read_part(column, len, bits).moved_to(start));
        }
        mask
    }

    fn read_part(&mut self, column: usize, len: usize, bits: &mut Bits) -> Mask {
        let guesses = self.guesses(column, len);
        if let Some(&guess) = guesses[..2].iter().find(|_| bits.take_flag()) {
            return guess;
        }
        let part = match guesses.get(bits.take(GUESS_BITS) as usize).copied() {
            Some(mut guess) => {
                (0..bits.take(COUNT_BITS)).for_each(|_| guess.flip(bits.take(PLACE_BITS) as u8));
                guess.part(0, len)
            }
            None => Mask::read(len, bits),
        };
        self.remember(column, len, part);
        part
    }

    fn guesses(&mut self, column: usize, len: usize) -> [Mask; 3] {
        let above = self.above.as_mut().map(|above| Mask::read(len, above.seek(column)));
        [above.unwrap_or_default(), Mask::first(len), Mask::NONE]
    }

    fn remember(&mut self, column: usize, len: usize, part: Mask) {
        self.above.iter_mut().for_each(|above| part.write(len, above.seek(column)));
    }
}

/// For each row that a block has values of: their start in the block, first column and count.
fn parts(run: Run, columns: usize, index: usize) -> impl Iterator<Item = (usize, usize, usize)> {
    let (mut start, mut column) = (0, (run.start + index * BLOCK_LEN) % columns);
    std::iter::from_fn(move || {
        let part @ (_, _, len) = (start, column, (run.block_len - start).min(columns - column));
        (start, column) = (start + len, 0);
        (len > 0).then_some(part)
    })
}

/// As few of a tensor's last dimensions as make a row that is long enough.
fn row_len(shape: &[usize]) -> usize {
    let mut len = 1;
    for side in shape.iter().skip(1).rev() {
        len *= side;
        if len >= LONG_ROW {
            return len;
        }
    }
    if len >= SHORTEST_ROW { len } else { BLOCK_LEN.next_multiple_of(len) }
}
