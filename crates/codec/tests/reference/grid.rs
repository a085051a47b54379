//! The quantizer, and how its codes are packed.

/// The codes in a symbol, its bits, the spacing, and the noise.
fn grid(levels: u16) -> (usize, usize, f64, f64) {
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
        64 => (1, 6, 0.1041, 0.00109),
        128 => (1, 7, 0.0569, 3.6e-4),
        _ => (1, 8, 0.032, 1.35e-4),
    }
}

pub fn noise(levels: u16) -> f64 {
    grid(levels).3
}

pub fn len(levels: u16, values: usize) -> usize {
    let (digits, bits, ..) = grid(levels);
    let vectors = values.div_ceil(32);
    4 * (vectors / digits * bits + bits_for(levels.into(), vectors % digits))
}

fn bits_for(levels: i32, digits: usize) -> usize {
    (digits as f64 * f64::from(levels).log2()).ceil() as usize
}

/// Replaces `values` by their levels. Gives the bytes, and the dot product of the two.
pub fn quantize(levels: u16, values: &mut [i16]) -> (Vec<u8>, i32) {
    let ((digits, _, spacing, noise), levels) = (grid(levels), i32::from(levels));
    let root = (values.len() as f64).sqrt();
    let inverse = (65_536.0 / (spacing * 32_000.0 / root)).round() as i32;
    let half = (spacing * 32_400.0 / 8.0 / (root + 8.0 * noise.sqrt())) as i32;
    let (mut strings, mut overlap) = (vec![Vec::new(); 32], 0);
    for (lane, string) in strings.iter_mut().enumerate() {
        for symbol in values.chunks_mut(32 * digits) {
            let mut number = 0;
            for value in symbol.iter_mut().skip(lane).step_by(32).rev() {
                let shifted = i32::from(*value) + levels % 2 * (32_768 / inverse);
                let code = (((shifted * inverse) >> 16) + levels / 2).clamp(0, levels - 1);
                let level = (2 * code + 1 - levels) * half;
                overlap += level * i32::from(*value);
                (*value, number) = (level as i16, number * levels + code);
            }
            string.extend(
                (0..bits_for(levels, symbol.len() / 32)).map(|bit| (number >> bit & 1) as u8),
            );
        }
    }
    let (words, mut all) = (strings[0].len() / 16, Vec::<u8>::new());
    for word in 0..words {
        strings.iter().for_each(|string| all.extend(&string[16 * word..][..16]));
    }
    for bit in 16 * words..strings[0].len() {
        all.extend((0..32).step_by(2).chain((1..32).step_by(2)).map(|lane| strings[lane][bit]));
    }
    let byte = |bits: &[u8]| bits.iter().rev().fold(0, |byte, bit| byte << 1 | bit);
    (all.chunks(8).map(byte).collect(), overlap)
}
