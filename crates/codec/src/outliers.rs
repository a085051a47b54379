//! Takes values that are far above the usual out of a gradient, to travel beside it as float32.
//!
//! Quantized, one flipped exponent would leave an error of its own size in its 255 neighbours, which
//! the next step would have to take back. As an *outlier* it is summed exactly, in its own step, and
//! leaves nothing in any residual.
//!
//! So it is with every value of a large spike. A milder one is followed by a flush: see `spikes`.

use crate::bits::Bits;
use crate::layout::BLOCK_LEN;
use crate::random::Key;
use crate::simd::{LANES, Vector, inlined};
use crate::source::Source;

/// A block has outliers if it has this many times the energy of the largest usual one. They are the
/// values that by themselves have one part in so many of that energy.
const FAR_ABOVE: f64 = 64.0;
/// A tensor that has had no sum yet is judged by so many of its own values, but for the largest few.
const SAMPLED: usize = 256;
const MOST_SAMPLED_OUTLIERS: usize = SAMPLED / 8;
const PLACE_BITS: usize = 32;

/// A run's outliers, each with its place in the run.
#[derive(Clone, Debug, Default)]
pub struct Outliers(pub Vec<(usize, f32)>);

impl Outliers {
    /// Puts them in order, and adds up those of one place in the order that they came in.
    pub fn merge(&mut self) {
        self.0.sort_by_key(|&(place, _)| place);
        self.0.dedup_by(|next, sum| (next.0 == sum.0).then(|| sum.1 += next.1).is_some());
    }

    pub fn write(&self, bits: &mut Bits) {
        let mut next = 0;
        for &(place, value) in &self.0 {
            bits.push_flag(true);
            if bits.push_flag(place != next) {
                bits.push((place - next) as u64, PLACE_BITS);
            }
            bits.push(value.to_bits().into(), 32);
            next = place + 1;
        }
        bits.push_flag(false);
    }

    /// Of a run of `len` values.
    pub fn read(len: usize, bits: &mut Bits) -> Self {
        let (mut outliers, mut next) = (Vec::new(), 0);
        while bits.take_flag() {
            let place = next + if bits.take_flag() { bits.take(PLACE_BITS) as usize } else { 0 };
            let value = f32::from_bits(bits.take(32) as u32);
            outliers.extend((place < len).then_some((place, value)));
            next = place + 1;
        }
        Self(outliers)
    }
}

/// Finds the outliers in one member's gradient of one tensor.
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
            for (place, value) in (index * BLOCK_LEN..).zip(block) {
                if FAR_ABOVE * f64::from(*value).powi(2) > usual {
                    outliers.0.push((place, std::mem::take(value)));
                }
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
        // One block may well hold as much as all the others.
        let energy = f64::from(size).powi(2) * count.max(BLOCK_LEN) as f64;
        if energy > 0.0 { energy } else { f64::INFINITY }
    }
}
