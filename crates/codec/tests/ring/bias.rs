//! With no feedback to cover for it, the codec is right on average, whatever the block looks like.

use crate::simulation::{Ring, Tree, energy, tensor, tuned};

const BLOCKS: usize = 64;
const STEPS: usize = 150;

/// How far the mean of many quantizations of `block` lies from it, relative to its norm. Chance alone
/// gives 0.004 at 2 bits and 0.008 at 1.
fn bias(block: &[f32], bits: u8) -> f64 {
    let settings = tuned(bits, &[("feedback", "0")]);
    let mut ring = Ring::new(Tree::flat(1, bits), vec![tensor(&[block.len()]); BLOCKS], settings);
    let gradients = [block.repeat(BLOCKS)];
    let mut total = vec![0.0; block.len()];
    for _ in 0..STEPS {
        for (place, error) in ring.errors(&gradients).into_iter().enumerate() {
            total[place % block.len()] += f64::from(error) / (BLOCKS * STEPS) as f64;
        }
    }
    (total.iter().map(|error| error * error).sum::<f64>() / energy(block)).sqrt()
}

fn dense(len: usize, size: f32) -> Vec<f32> {
    (0..len).map(|place| size * (place as f32).powi(2).sin()).collect()
}

/// The other values are not quite zero, so they are all rotated.
fn sparse(len: usize, values: &[(usize, f32)]) -> Vec<f32> {
    let mut block = vec![1e-9; len];
    values.iter().for_each(|&(place, value)| block[place] = value);
    block
}

#[test]
fn dense_blocks_are_unbiased_at_every_width_and_length() {
    for bits in [1, 2, 3, 4, 8] {
        for len in [64, 128, 256, 400] {
            for block in [dense(len, 1.0), vec![1.0; len]] {
                let bias = bias(&block, bits);
                assert!(bias < 0.012 / f64::from(bits), "{bias} at {bits} bits, {len} values");
            }
        }
    }
}

#[test]
fn subnormal_and_huge_blocks_are_unbiased() {
    for exponent in (-41..=35).step_by(4) {
        let bias = bias(&dense(256, 10_f64.powi(exponent) as f32), 2);
        assert!(bias < 0.006, "{bias} at 1e{exponent}");
    }
}

#[test]
fn rounding_the_scale_adds_no_bias() {
    // The header's scales lie up to 0.8% apart. These sizes fall at all places between two.
    for size in [1.0, 1.002, 1.004, 1.006] {
        let bias = bias(&dense(256, size), 8);
        assert!(bias < 3e-4, "{bias} at {size}");
    }
}

#[test]
fn blocks_that_a_few_values_dominate_are_nearly_unbiased() {
    for len in [64, 128, 256] {
        for (place, size) in
            [1, 8, 16, 17, 48].into_iter().flat_map(|p| [1e-9, 0.1, 0.5, 1.0].map(|s| (p, s)))
        {
            let bias = bias(&sparse(len, &[(0, 1.0), (place, size)]), 2);
            assert!(bias < 0.025, "{bias} with {size} at {place} of {len}");
        }
    }
}
