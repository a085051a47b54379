//! The three bytes before each compressed tile.
//!
//! Two hold the factor that its decoded shape is multiplied by: a float with 9 bits of exponent and
//! 7 of fraction. That reaches from 2^-256 to 2^256, well past float32 at both ends, as the factors
//! of subnormal and of huge tiles must. The third says how much of the tile is error.

pub const LEN: usize = 3;

/// The bits of a float64's fraction that a factor lacks.
const DROPPED_BITS: u32 = 52 - 7;
/// The leading bits of 2^-256.
const ORIGIN: u64 = (1023 - 256) << 7;

/// Rounds `factor` up or down by the random `dither`, so that it stays right on average.
pub fn write(factor: f64, dither: u64, bytes: &mut [u8]) {
    let code = (factor.to_bits() + (dither >> (64 - DROPPED_BITS))) >> DROPPED_BITS;
    let code = code.saturating_sub(ORIGIN).min(u16::MAX.into()) as u16;
    bytes[..2].copy_from_slice(&code.to_le_bytes());
}

pub fn read(bytes: &[u8]) -> f64 {
    f64::from_bits((u64::from(u16::from_le_bytes([bytes[0], bytes[1]])) + ORIGIN) << DROPPED_BITS)
}

/// A share of error is a float with 4 bits of exponent and 4 of fraction, from 2^-13 up.
const ERROR_DROPPED_BITS: u32 = 52 - 4;
const ERROR_ORIGIN: u64 = (1023 - 13) << 4;

/// `share` is the energy of all errors on the way so far, over that of the decoded tile.
pub fn write_error(share: f64, bytes: &mut [u8]) {
    let code = (share.abs().to_bits() + (1 << (ERROR_DROPPED_BITS - 1))) >> ERROR_DROPPED_BITS;
    bytes[2] = code.saturating_sub(ERROR_ORIGIN).min(u8::MAX.into()) as u8;
}

pub fn read_error(bytes: &[u8]) -> f64 {
    f64::from_bits((u64::from(bytes[2]) + ERROR_ORIGIN) << ERROR_DROPPED_BITS)
}

#[test]
fn a_factor_of_any_size_is_kept_on_average() {
    for factor in [1.0, 1.003, 1.999, 3e-50, 7e40] {
        let rounded = (0..4096).map(|draw| {
            let mut bytes = [0; LEN];
            write(factor, draw << 52, &mut bytes);
            read(&bytes)
        });
        let mean = rounded.sum::<f64>() / 4096.0;
        assert!((mean / factor - 1.0).abs() < 2e-5, "{mean} for {factor}");
    }
}
