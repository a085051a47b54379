//! Compresses one block, and expands it again.

use crate::header::{self, Header};
use crate::random::Key;
use crate::rotation::Rotation;
use crate::settings::{PLAIN_BITS, Scale};
use crate::simd::{LANES, Vector, rarely};
use crate::vectors::{self, ORDINARY_ENERGY, dot, load, mul, power_of_two};
use crate::weights::Weights;
use crate::{Codec, grid};

/// Less energy than this is what a cancellation left over. It waits in the residual.
const NEGLIGIBLE_ENERGY: f32 = power_of_two(-110) as f32;

/// At 32 bits, a block is its padded values and has no header.
#[inline(always)]
pub fn message_len(vectors: usize, bits: u8) -> usize {
    grid::packed_len(vectors, bits) + if bits == PLAIN_BITS { 0 } else { header::LEN }
}

/// What every member knows of one block at one step.
pub struct BlockCodec<'a, const N: usize> {
    key: Key,
    rotation: Rotation<'a, N>,
    weights: Weights<'a, N>,
    scale: Scale,
}

/// A block as its receiver sees it.
pub struct Expanded<V, const N: usize> {
    /// Of ordinary size, whatever the size of the block.
    pub shape: [V; N],
    pub scale: f64,
}

impl<V: Vector, const N: usize> Expanded<V, N> {
    #[inline(always)]
    pub fn values(&self) -> [V; N] {
        vectors::scale(self.shape, self.scale)
    }
}

impl<'a, const N: usize> BlockCodec<'a, N> {
    #[inline(always)]
    pub fn new(codec: &'a Codec, key: Key, weights: Weights<'a, N>) -> Self {
        let rotation = Rotation::new(&codec.tables, key);
        Self { key, rotation, weights, scale: codec.settings.scale }
    }

    /// Writes `message`, and returns what `expand` will make of it, bit for bit.
    ///
    /// `rough_energy` may be above that of `values`, but not far below it. Values that are not
    /// finite give a message of zeros.
    #[inline(always)]
    pub fn compress<V: Vector>(
        &self,
        mut values: [V; N],
        rough_energy: f64,
        stale: bool,
        bits: u8,
        message: &mut [u8],
    ) -> Option<Expanded<V, N>> {
        // A block of extreme size is zoomed to an energy near 1, by a power of two.
        let mut unzoom = 1.0;
        if !ORDINARY_ENERGY.contains(&rough_energy) && rough_energy != 0.0 {
            rarely();
            let exponent = (rough_energy.to_bits() >> 52 & 0x7ff) as i64 - 1023;
            unzoom = power_of_two(exponent / 2);
            values = vectors::scale(values, 1.0 / unzoom);
        }
        values = mul(values, &load(self.weights.inverse));
        let energy = dot(&values, &values);
        if !(NEGLIGIBLE_ENERGY..f32::INFINITY).contains(&energy) {
            message.fill(0);
            return None;
        }

        // Start the root and the division now, so that the rotation hides their latency.
        let gain = self.rotation.gain();
        let spacing = (gain / (N * LANES) as f32).sqrt() * grid::spacing(bits);
        let factor = std::hint::black_box(1.0 / spacing / energy.sqrt());
        self.rotation.apply(&mut values);
        let levels = grid::round(&values, factor, bits, &mut message[header::LEN..]);

        // Drawing by the energy keeps the roundings of a block's hops independent.
        let dither = self.key.draw(energy.to_bits().into());
        let overlap = dot(&values, &levels);
        // A stale block has no signal to be late, and the unbiased scale would let its noise grow
        // from hop to hop: a flat ring would take hundreds of steps to drain.
        let scale = if stale || self.scale == Scale::LeastError {
            rarely();
            overlap / (gain * dot(&levels, &levels))
        } else {
            energy / overlap
        };
        let header = Header::new(f64::from(scale) * unzoom, stale, dither);
        header.write(message);
        Some(self.rotate_back(levels, header))
    }

    /// `None` stands for a block of zeros.
    #[inline(always)]
    pub fn expand<V: Vector>(&self, message: &[u8], bits: u8) -> Option<Expanded<V, N>> {
        let header = Header::read(message);
        if header.is_zero() {
            return None;
        }
        Some(self.rotate_back(grid::levels(&message[header::LEN..], bits), header))
    }

    #[inline(always)]
    fn rotate_back<V: Vector>(&self, mut levels: [V; N], header: Header) -> Expanded<V, N> {
        self.rotation.undo(&mut levels);
        Expanded { shape: mul(levels, &load(self.weights.direct)), scale: header.scale() }
    }
}
