//! A string of bits, which is written and read a few at a time.

/// The lowest `count` bits, of at most 64.
#[inline(always)]
pub fn ones(count: usize) -> u64 {
    u64::MAX.checked_shr(64 - count as u32).unwrap_or(0)
}

/// The places of the bits that are set, from the lowest.
#[inline(always)]
pub fn places(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        place
    })
}

/// Whatever lies past its end reads as zero, so a string of zeros takes no memory.
#[derive(Clone, Default)]
pub struct Bits {
    words: Vec<u64>,
    /// Where the next `push` or `take` is.
    pub at: usize,
}

impl Bits {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut words = vec![0; bytes.len().div_ceil(8)];
        bytemuck::cast_slice_mut(&mut words)[..bytes.len()].copy_from_slice(bytes);
        Self { words, at: 0 }
    }

    /// Up to the last that is not zero.
    pub fn bytes(&self) -> &[u8] {
        let bytes: &[u8] = bytemuck::cast_slice(&self.words);
        &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
    }

    /// Sets the bits of `value`, from place `at` on.
    pub fn set(&mut self, at: usize, value: u64) {
        if value == 0 {
            return;
        }
        let (word, pair) = (at / 64, u128::from(value) << (at % 64));
        if self.words.len() < word + 2 {
            self.words.resize(word + 2, 0);
        }
        self.words[word] |= pair as u64;
        self.words[word + 1] |= (pair >> 64) as u64;
    }

    /// `value` must fit `count` bits.
    pub fn push(&mut self, value: u64, count: usize) {
        self.set(self.at, value);
        self.at += count;
    }

    pub fn take(&mut self, count: usize) -> u64 {
        let word = |index| u128::from(self.words.get(index).copied().unwrap_or(0_u64));
        let pair = word(self.at / 64) | word(self.at / 64 + 1) << 64;
        let value = (pair >> (self.at % 64)) as u64 & ones(count);
        self.at += count;
        value
    }

    #[inline(always)]
    pub fn push_words<const N: usize>(&mut self, words: &[u64; N]) {
        let (first, shift) = (self.at / 64, self.at % 64);
        self.words.resize(first + N + 2, 0);
        let to = &mut self.words[first..][..N + 1];
        to[0] |= words[0] << shift;
        for i in 1..=N {
            to[i] =
                words[i - 1] >> 1 >> (63 - shift) | words.get(i).map_or(0, |word| word << shift);
        }
        self.at += 64 * N;
    }

    #[inline(always)]
    pub fn take_words<const N: usize>(&mut self) -> [u64; N] {
        let Some(from) = self.words.get(self.at / 64..self.at / 64 + N + 1) else {
            return std::array::from_fn(|_| self.take(64));
        };
        let (shift, mut words) = (self.at % 64, [0; N]);
        for i in 0..N {
            words[i] = from[i] >> shift | from[i + 1] << 1 << (63 - shift);
        }
        self.at += 64 * N;
        words
    }

    /// Returns the flag.
    pub fn push_flag(&mut self, flag: bool) -> bool {
        self.push(flag.into(), 1);
        flag
    }

    pub fn take_flag(&mut self) -> bool {
        self.take(1) == 1
    }
}
