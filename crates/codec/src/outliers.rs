//! Takes values that are far above the usual out of a gradient, to travel beside it as float32.
//!
//! Quantized, one flipped exponent would leave an error of its own size in its 255 neighbours, which
//! the next step would have to take back. As an *outlier* it is summed exactly, in its own step, and
//! leaves nothing in any residual.
//!
//! So it is with every value of a large spike. A milder one is followed by a flush: see `spikes`.

use std::collections::BTreeMap;

use crate::bits::Bits;
use crate::layout::BLOCK_LEN;
use crate::mask::Mask;
use crate::random::Key;
use crate::simd::{LANES, Vector, inlined};
use crate::source::Source;

/// A block has outliers if it has this many times the energy of the largest usual one. They are the
/// values that by themselves have one part in so many of that energy.
const FAR_ABOVE: f64 = 64.0;
/// A tensor that has had no sum yet is judged by so many of its own values, but for the largest few.
const SAMPLED: usize = 256;
const MOST_SAMPLED_OUTLIERS: usize = SAMPLED / 8;
const GAP_BITS: usize = 32;
/// So few outliers of a block are listed by their places. More take a bit for each value.
const MOST_LISTED: usize = 28;

/// A run's blocks that have outliers, by their places in it. Their other values are zero.
#[derive(Clone, Debug, Default)]
pub struct Outliers(BTreeMap<usize, Box<[f32; BLOCK_LEN]>>);

impl Outliers {
    pub const NONE: Self = Self(BTreeMap::new());

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> Option<&[f32; BLOCK_LEN]> {
        if self.is_empty() { None } else { self.0.get(&index).map(|block| &**block) }
    }

    pub fn blocks(&self) -> impl Iterator<Item = (usize, &[f32; BLOCK_LEN])> {
        self.0.iter().map(|(&index, block)| (index, &**block))
    }

    pub fn add(&mut self, other: &Self) {
        for (index, block) in other.blocks() {
            self.block_mut(index).iter_mut().zip(block).for_each(|(sum, value)| *sum += value);
        }
    }

    /// Their places go to `bits`, and their values to `bytes`.
    pub fn write(&self, bits: &mut Bits, bytes: &mut Vec<u8>) {
        let mut next = 0;
        for (index, block) in self.blocks() {
            bits.push_flag(true);
            if bits.push_flag(index != next) {
                bits.push((index - next) as u64, GAP_BITS);
            }
            next = index + 1;
            let places = Mask::of_places(|place| block[place] != 0.0);
            if bits.push_flag(places.count() > MOST_LISTED) {
                places.write(BLOCK_LEN, bits);
            } else {
                places.for_each_place(|place| bits.push((place as u64) << 1 | 1, 9));
                bits.push_flag(false);
            }
            places.for_each_place(|place| bytes.extend_from_slice(&block[place].to_le_bytes()));
        }
        bits.push_flag(false);
    }

    /// Of a run of so many blocks.
    pub fn read(blocks: usize, bits: &mut Bits, bytes: &mut &[u8]) -> Self {
        let (mut outliers, mut next) = (Self::NONE, 0);
        while bits.take_flag() {
            let index = next + if bits.take_flag() { bits.take(GAP_BITS) as usize } else { 0 };
            if index >= blocks {
                break;
            }
            next = index + 1;
            let mut places = Mask::NONE;
            if bits.take_flag() {
                places = Mask::read(BLOCK_LEN, bits);
            } else {
                while bits.take_flag() {
                    places.flip(bits.take(8) as u8);
                }
            }
            let values = bytes.split_off(..4 * places.count()).unwrap_or_default();
            let mut values = values.as_chunks().0.iter().copied().map(f32::from_le_bytes);
            let block = outliers.block_mut(index);
            places.for_each_place(|place| block[place] = values.next().unwrap_or(0.0));
        }
        outliers
    }

    pub fn block_mut(&mut self, index: usize) -> &mut [f32; BLOCK_LEN] {
        self.0.entry(index).or_insert_with(|| Box::new([0.0; BLOCK_LEN]))
    }
}

/// Finds the outliers in one member's gradient of one tensor.
#[derive(Clone)]
pub struct Sieve<'a> {
    tensor: Source<'a>,
    /// The energy of the largest usual block. `None` until the tensor has been sampled.
    usual: Option<f64>,
}

impl<'a> Sieve<'a> {
    /// `peak` is the energy of the largest block in recent sums, or zero if there have been none.
    pub fn new(tensor: Source<'a>, peak: f64) -> Self {
        Self { tensor, usual: (peak > 0.0).then_some(peak) }
    }

    /// A block with no more energy has no outliers.
    #[inline(always)]
    pub fn limit(&self) -> f64 {
        FAR_ABOVE * self.usual.unwrap_or(0.0)
    }

    /// Moves any outliers of the run's block `index`, which has this `energy`, and leaves zeros.
    #[inline(always)]
    pub fn take<V: Vector>(
        &mut self,
        (index, block): (usize, &mut [f32]),
        energy: f64,
        outliers: &mut Outliers,
    ) {
        V::call(inlined!(move || {
            let usual = match self.usual {
                Some(usual) => usual,
                None => *self.usual.insert(self.sample::<V>()),
            };
            if energy <= self.limit() || !energy.is_finite() {
                return;
            }
            for (value, outlier) in block.iter_mut().zip(outliers.block_mut(index)) {
                let is_outlier = FAR_ABOVE * f64::from(*value).powi(2) > usual;
                (*value, *outlier) = if is_outlier { (0.0, *value) } else { (*value, 0.0) };
            }
        }));
    }

    /// The sample is of the whole tensor, so that no cut into chunks changes it.
    #[inline(always)]
    fn sample<V: Vector>(&self) -> f64 {
        let (count, mut sizes) = (self.tensor.value_count(), [0.0_f32; SAMPLED]);
        for draw in 0..SAMPLED {
            let (place, mut value) = (Key(0).draw(draw as u64) as usize % count, [[0.0; LANES]; 2]);
            self.tensor.part(place..place + 1).read::<V, 2>(0, &mut value);
            sizes[draw] = value[0][0].abs();
        }
        let size = *sizes.select_nth_unstable_by(MOST_SAMPLED_OUTLIERS, |a, b| b.total_cmp(a)).1;
        // One block may well hold as much as all the others. If most values are zero, nothing tells
        // which of the few others are usual, and this makes them all outliers.
        f64::from(size).powi(2) * count.max(BLOCK_LEN) as f64
    }
}
