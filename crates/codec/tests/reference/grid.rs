//! The quantizer, and how its codes are packed.

use crate::hop::halves;

/// The codes in a symbol, its bits, the spacing, and the noise.
fn grid(levels: u16) -> (usize, usize, f32, f64) {
    match levels {
        2 => (1, 1, 1.596, 0.5708),
        3 => (5, 8, 1.224, 0.2348),
        4 => (1, 2, 0.9957, 0.1349),
        5 => (3, 7, 0.843, 0.08953),
        6 => (3, 8, 0.7334, 0.06458),
        8 => (1, 3, 0.586, 0.0389),
        11 => (2, 7, 0.4546, 0.02234),
        16 => (1, 4, 0.3352, 0.01168),
        32 => (1, 5, 0.1881, 0.003507),
        64 => (1, 6, 0.1041, 0.00104),
        128 => (1, 7, 0.0569, 3.04e-4),
        _ => (1, 8, 0.0308, 8.77e-5),
    }
}

pub fn noise(levels: u16) -> f64 {
    grid(levels).3
}

pub fn len(levels: u16, values: usize) -> usize {
    let (digits, bits, ..) = grid(levels);
    2 * values.div_ceil(16).div_ceil(digits) * bits
}

/// Replaces `values` by their levels. Gives the bytes, and the dot product of the two.
pub fn quantize(levels: u16, values: &mut [f32], energy: f32) -> (Vec<u8>, f32) {
    let ((digits, bits, spacing, _), top) = (grid(levels), f32::from(levels - 1) / 2.0);
    let inverse = (values.len() as f32 / energy).sqrt() / spacing;
    let (mut strings, mut overlaps) = (vec![Vec::new(); 16], Vec::new());
    for (lane, string) in strings.iter_mut().enumerate() {
        let mut sums = [0.0; 2];
        for symbol in values.chunks_mut(16 * digits) {
            let mut code = 0;
            for value in symbol.iter_mut().skip(lane).step_by(16).rev() {
                let rank = value.mul_add(inverse, top).clamp(0.0, 2.0 * top).round_ties_even();
                sums = [sums[1], (rank - top).mul_add(*value, sums[0])];
                (*value, code) = (rank - top, code * levels + rank as u16);
            }
            string.extend((0..bits).map(|bit| (code >> bit & 1) as u8));
        }
        overlaps.push(sums[0] + sums[1]);
    }
    let (words, mut all) = (strings[0].len() / 32, Vec::<u8>::new());
    for word in 0..words {
        strings.iter().for_each(|string| all.extend(&string[32 * word..][..32]));
    }
    for bit in 32 * words..strings[0].len() {
        all.extend(strings.iter().map(|string| string[bit]));
    }
    let byte = |bits: &[u8]| bits.iter().rev().fold(0, |byte, bit| byte << 1 | bit);
    (all.chunks(8).map(byte).collect(), halves(overlaps))
}
