//! Compresses one block, and expands it again.

use crate::balance::Weights;
use crate::header::{self, Header};
use crate::random::Key;
use crate::rotation::Rotation;
use crate::settings::Scale;
use crate::simd::{LANES, Vector};
use crate::vectors::{self, dot, load, mul, power_of_two};
use crate::{Codec, grid};

/// A zoomed block with less energy is what a cancellation left over. It waits in the residual.
const NEGLIGIBLE_ENERGY: f32 = power_of_two(-122) as f32;

/// What every member knows of one block at one step.
pub struct BlockCodec<'a, const N: usize> {
    key: Key,
    rotation: Rotation<'a, N>,
    weights: Weights<'a>,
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
    pub fn new(codec: &'a Codec, key: Key, weights: Weights<'a>) -> Self {
        let rotation = Rotation::new(key, codec.turns.as_deref());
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
        let zoom = vectors::zoom(rough_energy);
        if let Some(zoom) = zoom {
            values = vectors::scale(values, zoom);
        }
        values = mul(values, &load(self.weights.inverse));
        let energy = dot(&values, &values);
        if !(NEGLIGIBLE_ENERGY..f32::INFINITY).contains(&energy) {
            message.fill(0);
            return None;
        }

        self.rotation.apply(&mut values);
        let gain = self.rotation.gain();
        let spacing = energy.sqrt() * (gain / (N * LANES) as f32).sqrt() * grid::spacing(bits);
        let levels = grid::round(&values, 1.0 / spacing, bits, &mut message[header::LEN..]);

        let overlap = f64::from(dot(&values, &levels));
        let scale = match self.scale {
            Scale::Unbiased => f64::from(energy) / overlap,
            Scale::LeastError => overlap / f64::from(gain * dot(&levels, &levels)),
        };
        let header = Header::new(zoom.map_or(scale, |zoom| scale / zoom), stale, self.key);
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

/// Reads a block that travels as float32.
#[inline(always)]
pub fn read_plain<V: Vector, const N: usize>(message: &[u8]) -> [V; N] {
    let mut block = vectors::zeros();
    let (whole, rest) = message.as_chunks();
    for i in 0..N {
        if let Some(words) = whole.get(i) {
            block[i] = V::from_words(words);
        } else if i == whole.len() {
            let mut words = [0; 4 * LANES];
            words[..rest.len()].copy_from_slice(rest);
            block[i] = V::from_words(&words);
        }
    }
    block
}

#[inline(always)]
pub fn write_plain<V: Vector, const N: usize>(block: &[V; N], message: &mut [u8]) {
    let values = vectors::to_arrays(block);
    message.copy_from_slice(&bytemuck::cast_slice(values.as_flattened())[..message.len()]);
}
