//! Turns a run's compressed blocks into sums, and tallies them.
//!
//! A member does that as it decodes a result. An owner can do it as it stages its residual, for
//! which it has already undone most of each block's rotation.

use crate::block::BlockCodec;
use crate::header::Header;
use crate::layout::{BLOCK_LEN, Run};
use crate::masked::{self, Masked};
use crate::matrix::Segments;
use crate::scales::Matrix;
use crate::simd::{LANES, Vector, inlined};
use crate::sink::Sink;
use crate::spikes::Energies;
use crate::tally::{MatrixTally, Shape};
use crate::vectors::{self, Aligned, store, zeros};

/// Where one run's sums go, and where they are counted. It must be given each block, in order.
pub struct Delivery<'a> {
    squares: Aligned<[[f32; LANES]; BLOCK_LEN / LANES + 1]>,
    sink: Sink<'a>,
    /// With the segments of the next block.
    tally: Option<(&'a mut MatrixTally, &'a Matrix, Segments)>,
    energies: &'a mut Energies,
    pub sum_energy: f64,
    /// The result has more than its blocks, so what an owner delivered is not all of it.
    pub is_partial: bool,
}

impl<'a> Delivery<'a> {
    pub fn new(
        run: &Run,
        sink: Sink<'a>,
        tally: Option<(&'a mut MatrixTally, &'a Matrix)>,
        energies: &'a mut Energies,
    ) -> Self {
        let squares = Aligned([[0.0; LANES]; _]);
        let tally = tally.map(|(tally, matrix)| (tally, matrix, matrix.dimensions.segments(run)));
        Self { squares, sink, tally, energies, sum_energy: 0.0, is_partial: false }
    }

    /// For a block of an ordinary `scale`, with no mask or outliers, that has been `unpacked`.
    #[inline(always)]
    pub fn usual<V: Vector, const N: usize>(
        &mut self,
        index: usize,
        coder: BlockCodec<'_, N>,
        (header, scale): (Header, f32),
        unpacked: &[V; N],
    ) {
        let Self { squares, sink, .. } = self;
        let (scale, after, mut energy) = (V::splat(scale), V::splat(sink.factor), V::splat(0.0));
        let mut decode = inlined!(|i: usize, shape: V, signs: V| {
            let square = shape.mul(shape);
            squares.0[i] = square.to_array();
            energy = energy.add(square);
            shape.mul(signs).mul(scale)
        });
        if let Some(lines) = sink.float32_lines::<N>(index) {
            let write = inlined!(|i: usize, shape, signs| {
                decode(i, shape, signs).mul(after).stream(&mut lines[i])
            });
            coder.shape(unpacked, write);
        } else {
            let mut sums = zeros::<V, N>();
            let keep = inlined!(|i: usize, shape, signs| sums[i] = decode(i, shape, signs));
            coder.shape(unpacked, keep);
            sink.write::<V, N>(index, inlined!(|i| sums[i]));
        }
        self.count(coder, header, energy, N);
    }

    /// For any other block.
    #[inline(always)]
    pub fn unusual<V: Vector, const N: usize>(
        &mut self,
        index: usize,
        coder: BlockCodec<'_, N>,
        (message, bits): (&[u8], u8),
        masked: Option<Masked<'_>>,
        outliers: Option<&[f32; BLOCK_LEN]>,
    ) {
        let header = Header::read(message);
        if header.is_zero() && outliers.is_none() {
            self.tally.iter_mut().for_each(|(.., segments)| segments.advance());
            let zero = inlined!(|_| V::splat(0.0));
            return V::call(inlined!(move || self.sink.write::<V, N>(index, zero)));
        }
        V::call(inlined!(move || {
            let shape = match masked {
                _ if header.is_zero() => zeros(),
                Some(masked) => masked.shape::<V, N>(coder.weights, message),
                None => coder.signed_shape::<V>(message, bits),
            };
            let (mut sums, mut energy) =
                (store(&vectors::scale(shape, header.scale())), V::splat(0.0));
            for i in 0..N {
                let square = shape[i].mul(shape[i]);
                (self.squares.0[i], energy) = (square.to_array(), energy.add(square));
            }
            if let Some(outliers) = outliers {
                let sums = sums.as_flattened_mut().iter_mut();
                sums.zip(outliers).for_each(|(sum, outlier)| *sum += outlier);
            }
            self.sink.write::<V, N>(index, inlined!(|i| V::load(&sums[i])));
            let vectors = masked.map_or(N, |it| masked::vectors(it.run, *it.mask));
            self.count(coder, header, energy, vectors);
        }));
    }

    /// `energy` is that of `squares`, by lane. The block travelled as so many `vectors`.
    #[inline(always)]
    fn count<V: Vector, const N: usize>(
        &mut self,
        coder: BlockCodec<'_, N>,
        header: Header,
        energy: V,
        vectors: usize,
    ) {
        let shape = Shape { squares: &self.squares.0, energy: energy.sum(), scale: header.scale() };
        self.energies.quantized += LANES * vectors;
        self.sum_energy += shape.block_energy();
        self.energies.add(header.content(), shape.block_energy());
        if let Some((tally, matrix, segments)) = &mut self.tally {
            tally.add::<V>(matrix.peak_energy, segments.clone(), coder.key(), &shape);
            segments.advance();
        }
    }
}
