//! A string of bits, which is written and read a few at a time.

/// The lowest `count` bits, of at most 64.
#[inline(always)]
pub fn ones(count: usize) -> u64 {
    u64::MAX.checked_shr(64 - count as u32).unwrap_or(0)
}

/// Whatever lies past its end reads as zero.
#[derive(Default)]
pub struct Bits {
    words: Vec<u64>,
    /// Where the next `push` or `take` is.
    at: usize,
}

impl Bits {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut words = vec![0; bytes.len().div_ceil(8)];
        bytemuck::cast_slice_mut(&mut words)[..bytes.len()].copy_from_slice(bytes);
        Self { words, at: 0 }
    }

    /// All that has been pushed.
    pub fn bytes(&self) -> &[u8] {
        &bytemuck::cast_slice(&self.words)[..self.at.div_ceil(8)]
    }

    pub fn seek(&mut self, at: usize) -> &mut Self {
        self.at = at;
        self
    }

    /// Overwrites the next `count` bits with `value`, which must fit them.
    pub fn push(&mut self, value: u64, count: usize) {
        let (word, shift) = (self.at / 64, self.at % 64);
        if self.words.len() < word + 2 {
            self.words.resize(word + 2, 0);
        }
        let pair = self.pair() & !(u128::from(ones(count)) << shift) | u128::from(value) << shift;
        (self.words[word], self.words[word + 1]) = (pair as u64, (pair >> 64) as u64);
        self.at += count;
    }

    pub fn take(&mut self, count: usize) -> u64 {
        let value = (self.pair() >> (self.at % 64)) as u64 & ones(count);
        self.at += count;
        value
    }

    /// Returns the flag.
    pub fn push_flag(&mut self, flag: bool) -> bool {
        self.push(flag.into(), 1);
        flag
    }

    pub fn take_flag(&mut self) -> bool {
        self.take(1) == 1
    }

    fn pair(&self) -> u128 {
        let word = |index| u128::from(self.words.get(index).copied().unwrap_or(0_u64));
        word(self.at / 64) | word(self.at / 64 + 1) << 64
    }
}
