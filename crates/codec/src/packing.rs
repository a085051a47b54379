//! Strings of small numbers, one for each of a vector's 32 shorts.
//!
//! Each lane strings its symbols together, first lowest. The strings go out a 16-bit word of every
//! lane at a time. What is left of them goes out a bit of every lane at a time: first of the even
//! lanes, and then of the odd.

use crate::simd::{Line, SHORTS, Vector, inlined, rarely};

const WORD_BITS: u32 = 16;
/// The bytes that hold one bit of every lane.
pub const PLANE_LEN: usize = SHORTS / 8;

pub struct Packer<'a, V> {
    bytes: &'a mut [u8],
    word: V,
    filled: u32,
}

impl<'a, V: Vector> Packer<'a, V> {
    #[inline(always)]
    pub fn new(bytes: &'a mut [u8]) -> Self {
        Self { bytes, word: V::splat_bits(0), filled: 0 }
    }

    /// The `symbols` must fit in so many `bits`.
    #[inline(always)]
    pub fn push(&mut self, symbols: V, bits: u32) {
        self.word = self.word.or(symbols.short_shift_left(self.filled)).pinned();
        self.filled += bits;
        if self.filled >= WORD_BITS {
            let room = self.bytes.split_off_mut(..size_of::<Line>()).expect("its packed length");
            room.copy_from_slice(&self.word.to_words());
            self.filled -= WORD_BITS;
            self.word = match self.filled {
                0 => V::splat_bits(0),
                filled => symbols.short_shift_right(bits - filled),
            };
        }
    }

    #[inline(always)]
    pub fn finish(self) {
        for (bit, plane) in (0..self.filled).zip(self.bytes.as_chunks_mut::<PLANE_LEN>().0) {
            let odd = self.word.shift_left(WORD_BITS - 1 - bit);
            let signs = [odd.shift_left(WORD_BITS).signs(), odd.signs()];
            *plane = bytemuck::cast(signs);
        }
    }
}

pub struct Unpacker<'a, V> {
    bytes: &'a [u8],
    word: V,
    left: u32,
}

impl<'a, V: Vector> Unpacker<'a, V> {
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, word: V::splat_bits(0), left: 0 }
    }

    #[inline(always)]
    pub fn take(&mut self, bits: u32) -> V {
        let mut symbols = self.word;
        if self.left < bits {
            let next = self.next_word();
            symbols =
                if self.left == 0 { next } else { symbols.or(next.short_shift_left(self.left)) };
            self.word = next.short_shift_right(bits - self.left);
            self.left += WORD_BITS;
        } else {
            self.word = self.word.short_shift_right(bits);
        }
        self.left -= bits;
        symbols.and(V::splat_short((1 << bits) - 1))
    }

    #[inline(always)]
    fn next_word(&mut self) -> V {
        if let Some((word, rest)) = self.bytes.split_first_chunk() {
            self.bytes = rest;
            return V::from_words(word);
        }
        rarely();
        let bytes = self.bytes;
        V::call(inlined!(move || {
            // These take each lane's bit of its half of a plane to the top.
            let raisers: [u16; SHORTS] = const {
                let (mut raisers, mut lane) = ([0; _], 0);
                while lane < SHORTS {
                    raisers[lane] = 0x8000 >> (lane / 2);
                    lane += 1;
                }
                raisers
            };
            let (raisers, mut word) = (V::from_words(&bytemuck::cast(raisers)), V::splat_bits(0));
            for &plane in bytes.as_chunks::<PLANE_LEN>().0.iter().rev() {
                let raised = V::splat_bits(u32::from_le_bytes(plane)).short_mul(raisers);
                word = word.short_add(word).or(raised.short_shift_right(WORD_BITS - 1));
            }
            word
        }))
    }
}
