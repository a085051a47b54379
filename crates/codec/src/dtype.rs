//! The types in which a caller keeps gradients and sums, and their conversion to and from float32.

use serde::{Deserialize, Serialize};

use crate::simd::{LANES, Vector};

/// The codec computes in float32. It widens the others exactly, and rounds to the nearest even.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dtype {
    Float32,
    Bfloat16,
    Float16,
}

/// One vector's worth of bytes.
pub(crate) type Words = [u8; 4 * LANES];

impl Dtype {
    /// Bytes in a value.
    pub const fn size(self) -> usize {
        match self {
            Self::Float32 => 4,
            Self::Bfloat16 | Self::Float16 => 2,
        }
    }

    /// Gives `sink` each of the first `N` vectors in `bytes`, with its index.
    #[inline(always)]
    pub(crate) fn widen<V: Vector, const N: usize>(
        self,
        bytes: &[u8],
        mut sink: impl FnMut(usize, V),
    ) {
        match self {
            Self::Float32 => {
                let words = &bytes.as_chunks().0[..N];
                for i in 0..N {
                    sink(i, V::from_words(&words[i]));
                }
            }
            Self::Bfloat16 => {
                let halves = &bytes.as_chunks().0[..N];
                for i in 0..N {
                    sink(i, V::from_halves(&halves[i]).shift_left(16));
                }
            }
            Self::Float16 => {
                let halves = &bytes.as_chunks().0[..N];
                for i in 0..N {
                    sink(i, V::from_float16(&halves[i]));
                }
            }
        }
    }

    /// Packs `N` vectors from `source`, and gives `sink` each vector's worth of their bytes.
    #[inline(always)]
    pub(crate) fn narrow<V: Vector, const N: usize>(
        self,
        source: impl Fn(usize) -> V,
        mut sink: impl FnMut(usize, V),
    ) {
        match self {
            Self::Float32 => {
                for i in 0..N {
                    sink(i, source(i));
                }
            }
            Self::Bfloat16 => {
                for i in 0..N / 2 {
                    sink(i, bfloat16(source(2 * i)).pack_halves(bfloat16(source(2 * i + 1))));
                }
            }
            Self::Float16 => {
                for i in 0..N / 2 {
                    sink(i, source(2 * i).pack_float16(source(2 * i + 1)));
                }
            }
        }
    }
}

/// Leaves each lane's nearest bfloat16 in its lower half. Ties go to the even one.
#[inline(always)]
fn bfloat16<V: Vector>(values: V) -> V {
    let is_odd = values.shift_right(16).and(V::splat_bits(1));
    values.wrapping_add(V::splat_bits(0x7fff)).wrapping_add(is_odd).shift_right(16)
}

#[cfg(test)]
mod tests {
    use half::{bf16, f16};

    use super::Dtype::{self, Bfloat16, Float16, Float32};
    use crate::random::Key;
    use crate::simd::{Level, Line};
    use crate::{BadValue, Cause, Codec, Encode, OWNER, Settings, Sink, Source, TensorSpec};

    /// Whole tiles, then each kind of short one.
    const SHAPES: [[usize; 2]; 5] = [[128, 256], [70, 100], [200, 9], [1, 40], [1, 4096 + 3]];

    fn narrow(dtype: Dtype, values: impl Iterator<Item = f32>) -> Vec<u8> {
        let bytes = |value: f32| match dtype {
            Float32 => value.to_le_bytes().to_vec(),
            Bfloat16 => bf16::from_f32(value).to_le_bytes().to_vec(),
            Float16 => f16::from_f32(value).to_le_bytes().to_vec(),
        };
        values.flat_map(bytes).collect()
    }

    fn widen(dtype: Dtype, bytes: &[u8]) -> f32 {
        match dtype {
            Float32 => bytemuck::pod_read_unaligned(bytes),
            Bfloat16 => bf16::from_bits(bytemuck::pod_read_unaligned(bytes)).to_f32(),
            Float16 => f16::from_bits(bytemuck::pod_read_unaligned(bytes)).to_f32(),
        }
    }

    /// From float16's subnormals to half its largest value. Every other one is a tie for some type.
    fn values(len: usize) -> impl Iterator<Item = f32> {
        (0..len as u64).map(|index| {
            let bits = Key(7).draw(index);
            let fraction = bits as u32
                & [0x807f_ffff, 0x807f_8000, 0x807f_ffff, 0x807f_f000][index as usize % 4];
            f32::from_bits(fraction | (101 + (bits >> 32) as u32 % 41) << 23)
        })
    }

    fn each_case(mut test: impl FnMut(&Codec, Dtype, f32, usize)) {
        for (level, bits) in Level::available().into_iter().flat_map(|l| [(l, 2), (l, 32)]) {
            for shape in SHAPES {
                let (spec, len) = (TensorSpec::new("", shape), shape[0] * shape[1]);
                let codec = Codec::at_level(level, vec![spec], Settings::new(bits).unwrap(), 1);
                for dtype in [Float32, Bfloat16, Float16] {
                    [1.0, 3.3].into_iter().for_each(|factor| test(&codec, dtype, factor, len));
                }
            }
        }
    }

    /// The message and the staged residual.
    fn encode(codec: &Codec, gradient: Source<'_>) -> Result<(Vec<u8>, Vec<f32>), BadValue> {
        let layout = codec.layout();
        let blocks = 0..layout.block_count();
        let mut message = vec![0; layout.result_len(blocks.clone())];
        let mut staged = vec![0.0; layout.buffer_len()];
        let encoded = codec.encode(Encode {
            step: 0,
            blocks,
            gradients: &[Some(gradient)],
            children: &[],
            residual: &staged.clone(),
            recent: &vec![0; staged.len()],
            checksum: None,
            staged_recent: &mut vec![0; staged.len()],
            staged: &mut staged,
            sender: OWNER,
            extra_bits: 0,
            message: &mut message,
        })?;
        Ok((encoded.sparse.unwrap_or(message), staged))
    }

    #[test]
    fn a_gradient_of_any_type_encodes_as_its_scaled_float32_copy_does() {
        each_case(|codec, dtype, factor, len| {
            let bytes = &narrow(dtype, values(len));
            let copy = Vec::from_iter(bytes.chunks(dtype.size()).map(|b| widen(dtype, b) * factor));
            let expected = encode(codec, copy[..].into()).unwrap();
            let found = encode(codec, Source { dtype, bytes, factor }).unwrap();
            assert!(found == expected, "{len} values of {dtype:?} times {factor}");
        });
    }

    #[test]
    fn sums_of_any_type_are_the_float32_sums_scaled_and_rounded_once() {
        each_case(|codec, dtype, factor, len| {
            let (message, mut sums) =
                encode(codec, Vec::from_iter(values(len))[..].into()).unwrap();
            let blocks = 0..codec.layout().block_count();
            let mut sink = Some(Sink::from(&mut sums[..len]));
            _ = codec.decode(0, blocks.clone(), &message, |_| sink.take().unwrap());
            let expected = narrow(dtype, sums[..len].iter().map(|sum| sum * factor));

            for skew in [0, dtype.size()] {
                let mut lines = vec![Line([0.0; _]); len / 8 + 2];
                let room = &mut bytemuck::cast_slice_mut(&mut lines)[skew..];
                let mut rest = &mut room[..];
                _ = codec.decode(0, blocks.clone(), &message, |crate::Place { values, .. }| {
                    let bytes = rest.split_off_mut(..values.len() * dtype.size()).unwrap();
                    Sink { dtype, bytes, factor }
                });
                let (found, beyond) = room.split_at(expected.len());
                assert!(found == expected, "{len} values of {dtype:?} times {factor}");
                assert!(beyond.iter().all(|&byte| byte == 0));
            }
        });
    }

    #[test]
    fn an_infinity_of_any_type_is_refused() {
        each_case(|codec, dtype, factor, len| {
            let bytes = &narrow(dtype, values(len - 1).chain([f32::INFINITY]));
            let refused = encode(codec, Source { dtype, bytes, factor }).unwrap_err();
            assert_eq!(refused.cause, Cause::NotFinite);
        });
    }
}
