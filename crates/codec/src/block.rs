//! Compresses one block, and expands it again.

use crate::context::Context;
use crate::grid::{self, Codes, Grid, with_constant_width};
use crate::header::{self, Content, Header};
use crate::random::Key;
use crate::rotation::{Rotation, Tables};
use crate::settings::Scale;
use crate::simd::{LANES, Vector, inlined, rarely, unrolled};
use crate::vectors::{self, Dot, ORDINARY_ENERGY, Values, power_of_two, store, zeros};
use crate::weights::Weights;

/// Less energy than this is what a cancellation left over. It waits in the residual.
const NEGLIGIBLE_ENERGY: f32 = power_of_two(-110) as f32;

/// What every member knows of one block at one step.
#[derive(Clone, Copy)]
pub struct BlockCodec<'a, const N: usize> {
    rotation: Rotation<'a, N>,
    pub weights: Weights<'a, N>,
}

/// What is the same for all blocks of `N` vectors that a hop compresses.
pub struct Compressor<const N: usize> {
    bits: u8,
    scale: Scale,
    pub gain: f32,
    /// The grid's spacing after the rotation, for a block whose energy was 1 before it.
    pub spacing: f32,
}

impl<const N: usize> Compressor<N> {
    pub fn new(context: Context<'_>, bits: u8) -> Self {
        let gain = context.tables.gain::<N>();
        let spacing = (gain / (N * LANES) as f32).sqrt() * grid::spacing(bits);
        Self { bits, scale: context.settings.scale, gain, spacing }
    }
}

/// What a block sends: `input + fraction * residual`.
#[derive(Clone, Copy)]
pub struct Outgoing<'a, const N: usize> {
    pub input: &'a Values<N>,
    pub residual: &'a Values<N>,
    pub fraction: f32,
    /// May be above the true energy, but not far below it.
    pub rough_energy: f64,
    pub content: Content,
}

/// How a block is to be divided by its weights.
#[derive(Clone, Copy, PartialEq)]
pub enum Weighing {
    /// Only if that leaves it at most this energy.
    Within(f64),
    /// Its weights are even, in place of its tensor's.
    Even,
}

impl<const N: usize> Outgoing<'_, N> {
    #[inline(always)]
    fn vector<V: Vector>(&self, i: usize) -> V {
        V::load(&self.residual[i]).mul_add(V::splat(self.fraction), V::load(&self.input[i]))
    }

    #[inline(always)]
    fn times<V: Vector>(self, factor: f64) -> Values<N> {
        let mut block = zeros::<V, N>();
        for i in 0..N {
            block[i] = self.vector(i);
        }
        store(&vectors::scale(block, factor))
    }
}

impl<'a, const N: usize> BlockCodec<'a, N> {
    #[inline(always)]
    pub fn new(tables: &'a Tables, key: Key, weights: Weights<'a, N>) -> Self {
        Self { rotation: Rotation::new(tables, key), weights }
    }

    #[inline(always)]
    pub fn key(self) -> Key {
        self.rotation.key
    }

    /// For a message with this header, of a block of `len` values.
    #[inline(always)]
    pub fn as_sent(self, header: Header, len: usize) -> Self {
        Self { weights: self.weights.as_sent(header, len), ..self }
    }

    /// Writes `message`, unless the `weighing` forbids it, and says whether it has. Values that are
    /// not finite give a message of zeros.
    #[inline(always)]
    pub fn compress<V: Vector>(
        self,
        &Compressor { bits, scale, gain, spacing }: &Compressor<N>,
        outgoing: Outgoing<'_, N>,
        weighing: Weighing,
        message: &mut [u8],
        scratch: &mut [V; N],
    ) -> bool {
        // A block of extreme size is zoomed to an energy near 1, by a power of two.
        let (mut outgoing, mut unzoom, zoomed) = (outgoing, 1.0, &mut None);
        if !ORDINARY_ENERGY.contains(&outgoing.rough_energy) && outgoing.rough_energy != 0.0 {
            rarely();
            let exponent = (outgoing.rough_energy.to_bits() >> 52 & 0x7ff) as i64 - 1023;
            unzoom = power_of_two(exponent / 2);
            let zoomed =
                zoomed.insert(V::call(inlined!(move || outgoing.times::<V>(1.0 / unzoom))));
            outgoing = Outgoing { input: zoomed, residual: zoomed, fraction: 0.0, ..outgoing };
        }

        let mut energy = Dot::new();
        self.rotation.first_pass(
            scratch,
            inlined!(|i| {
                let weighed = outgoing.vector::<V>(i).mul(V::load(&self.weights.inverse[i]));
                energy.add(weighed, weighed);
                weighed
            }),
        );
        let energy = energy.total();
        if !(NEGLIGIBLE_ENERGY..f32::INFINITY).contains(&energy) {
            message.fill(0);
            return true;
        }
        if matches!(weighing, Weighing::Within(most) if f64::from(energy) * unzoom * unzoom > most)
        {
            return false;
        }

        // Start the root and the division now, so that the rotation hides their latency.
        let grid = std::hint::black_box(Grid::new(spacing * energy.sqrt()));
        self.rotation.middle_pass(scratch);
        self.rotation.last_pass(scratch);
        let packed = &mut message[header::LEN..];
        let overlap = with_constant_width!(const BITS = bits; self.quantize::<V, BITS>(scratch, grid, packed));

        // A stale block has no signal to be late, and the unbiased scale would let its noise grow
        // from hop to hop: a flat ring would take hundreds of steps to drain.
        let scale = if outgoing.content != Content::Fresh || scale == Scale::LeastError {
            rarely();
            let levels = V::call(inlined!(move || with_constant_width!(const BITS = bits; {
                Codes::<V, N, BITS>::read(packed).energy()
            })));
            overlap / (gain * levels)
        } else {
            energy / overlap
        };
        // Drawing by the energy keeps the errors of a block's hops independent.
        let dither = self.key().draw(energy.to_bits().into());
        let is_even = weighing == Weighing::Even;
        Header::new(f64::from(scale) * unzoom, outgoing.content, is_even, dither).write(message);
        true
    }

    /// Gives the dot product of the rotated block with its levels.
    #[inline(always)]
    fn quantize<V: Vector, const BITS: u32>(
        self,
        block: &[V; N],
        grid: Grid,
        packed: &mut [u8],
    ) -> f32 {
        let packed = &mut packed[..grid::packed_len(N, BITS as u8)];
        let mut codes = Codes::<V, N, BITS>::new();
        let mut overlap = V::splat(0.0);
        // The order of this sum decides its last bit, and so is the same in every backend.
        unrolled!(|i in 0, 4, 1, 5, 2, 6, 3, 7, 8, 12, 9, 13, 10, 14, 11, 15| if i < N {
            overlap = codes.quantize(i, block[i], grid).mul_add(block[i], overlap).pin();
        });
        codes.write(packed);
        overlap.sum()
    }

    /// Gives `sink` each vector of the block's *shape*, in order: its index, the vector, and signs
    /// to multiply it by. A shape is of ordinary size, and times the header's scale it is the block.
    #[inline(always)]
    pub fn expand<V: Vector>(
        self,
        message: &[u8],
        bits: u8,
        scratch: &mut [V; N],
        sink: impl FnMut(usize, V, V),
    ) {
        self.unpack(message, bits, scratch);
        self.shape(scratch, sink);
    }

    /// The first part of [`BlockCodec::expand`], whose work that leaves in its `scratch`.
    #[inline(always)]
    pub fn unpack<V: Vector>(self, message: &[u8], bits: u8, unpacked: &mut [V; N]) {
        unpack(self.rotation, &message[header::LEN..], bits, unpacked);
    }

    /// The rest of it.
    #[inline(always)]
    pub fn shape<V: Vector>(self, unpacked: &[V; N], mut sink: impl FnMut(usize, V, V)) {
        self.rotation.undo_first_pass(
            unpacked,
            inlined!(|i, vector, signs| {
                sink(i, vector.mul(V::load(&self.weights.direct[i])), signs);
            }),
        );
    }

    /// The block's shape with its signs. The slow way.
    #[inline(always)]
    pub fn signed_shape<V: Vector>(self, message: &[u8], bits: u8) -> [V; N] {
        V::call(inlined!(move || {
            let mut shape = zeros::<V, N>();
            let keep = inlined!(|i: usize, vector: V, signs| shape[i] = vector.mul(signs));
            self.expand(message, bits, &mut zeros(), keep);
            shape
        }))
    }

    /// The block's values, whatever its scale. The slow way.
    #[inline(always)]
    pub fn values<V: Vector>(self, message: &[u8], bits: u8) -> [V; N] {
        V::call(inlined!(move || match Header::read(message) {
            header if header.is_zero() => zeros(),
            header => vectors::scale(self.signed_shape::<V>(message, bits), header.scale()),
        }))
    }
}

/// Reads the levels, and undoes all but the first pass of their rotation.
#[inline(always)]
fn unpack<V: Vector, const N: usize>(
    rotation: Rotation<'_, N>,
    packed: &[u8],
    bits: u8,
    block: &mut [V; N],
) {
    shared(
        block,
        inlined!(move |block| {
            with_constant_width!(const BITS = bits; {
                let codes = Codes::<V, N, BITS>::read(packed);
                rotation.undo_last_pass(block, inlined!(|i| codes.levels(i)));
            });
            rotation.undo_middle_pass(block);
        }),
    );
}

/// Where a block lives in memory anyway, its callers share one copy of `work`, so that a kernel
/// fits the instruction cache. Short blocks are too few to deserve more copies.
#[inline(always)]
fn shared<V: Vector, const N: usize>(block: &mut [V; N], work: impl FnOnce(&mut [V; N])) {
    if V::HOLDS_BLOCK && N == LANES { work(block) } else { V::call(inlined!(move || work(block))) }
}
