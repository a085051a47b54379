//! A value that is zero on every worker sums to exactly zero, for few bytes and with no bias.

use crate::simulation::{Ring, Tree, awkward_tensors, decode, energy, tensor, tuned};

/// Whether a place is among `percent` in a hundred, which are scattered at random.
fn is_among(place: usize, percent: u64) -> bool {
    xxhash_rust::xxh3::xxh3_64(&place.to_le_bytes()) % 100 < percent
}

#[test]
fn zeros_in_any_places_sum_to_zero_and_their_residuals_wait() {
    for (bits, size) in [(1, 1.0), (2, 1.0), (2, 1e-30), (2, 1e25), (5, 1.0), (32, 1.0)] {
        let mut ring = Ring::new(Tree::flat(4, bits), awkward_tensors(), tuned(bits, &[]));
        (0..110).for_each(|_| _ = ring.gaussian_step(size));
        for (step, factor) in
            [1.0, 1.0, 12.0, 1.0, 1e6, 1.0, 1e-5, 1e-5, 1.0].repeat(5).iter().enumerate()
        {
            let is_zero = |place| is_among(place + step, [1, 30, 50, 80, 99][step % 5]);
            let gradients = ring.gradients(|_, at| if is_zero(at) { 0.0 } else { factor * size });
            let before = ring.residuals.clone();
            let sums = ring.step(&gradients).unwrap();
            for (place, &sum) in sums.iter().enumerate() {
                let at = |all: &[Vec<f32>]| Vec::from_iter(all.iter().map(|v| f64::from(v[place])));
                let (given, before, after) = (at(&gradients), at(&before), at(&ring.residuals));
                assert!(!is_zero(place) || (sum == 0.0 && before == after), "{place} in {step}");
                let terms = || given.iter().chain(&before).copied().chain(after.iter().map(|r| -r));
                let bound = 5.0 * f64::from(f32::EPSILON) * terms().map(f64::abs).sum::<f64>();
                assert!((f64::from(sum) - terms().sum::<f64>()).abs() <= bound);
            }
        }
    }
}

#[test]
fn the_values_between_zeros_have_no_bias_and_no_more_error() {
    let mut error_without_zeros = None;
    for percent in [0, 20, 55, 90] {
        let settings = tuned(2, &[("feedback", "0")]);
        let mut ring = Ring::new(Tree::flat(3, 2), vec![tensor(&[30, 100])], settings);
        let gradients = ring.gradients(|w, at| f32::from(!is_among(at + w / 2 * 7, percent)));
        let (mut total, mut error) = (vec![0.0; gradients[0].len()], 0.0);
        for _ in 0..2000 {
            let errors = ring.errors(&gradients);
            total.iter_mut().zip(&errors).for_each(|(total, error)| *total += error);
            error += energy(&errors);
        }
        let bias = energy(&total) / 2000.0 / error;
        assert!(bias < 0.01, "{bias} of the error's energy is bias at {percent}%");
        let error = error / gradients.iter().map(|gradient| energy(gradient)).sum::<f64>();
        assert!(error < 1.05 * *error_without_zeros.get_or_insert(error), "at {percent}%");
    }
}

#[test]
fn a_tile_spends_what_its_idle_rows_save_on_a_finer_grid() {
    let mut ring = Ring::new(Tree::flat(1, 2), vec![tensor(&[640, 64])], tuned(2, &[]));
    let gradients = ring.gradients(|_, at| f32::from(at / 64 % 4 == 0));
    let error = energy(&ring.errors(&gradients)) / energy(&gradients[0]);
    assert!(error < 0.001, "{error}");
    assert!(bytes_of_result(64, |row, _| row % 4 > 0) <= 1.0);
}

#[test]
fn nothing_is_held_back_from_rows_that_may_be_rare() {
    let settings = tuned(2, &[("early_steps", "0")]);
    let mut ring = Ring::new(Tree::flat(2, 2), vec![tensor(&[640, 64])], settings);
    let gradients = ring.gradients(|_, at| f32::from(at / 64 % 4 > 0));
    let exact = Vec::from_iter(gradients[0].iter().zip(&gradients[1]).map(|(a, b)| a + b));
    let sums = ring.step(&gradients).unwrap();
    let delivered: f32 = sums.iter().zip(&exact).map(|(sum, exact)| sum * exact).sum();
    assert!(f64::from(delivered) > 0.98 * energy(&exact), "{delivered}");
}

/// Beside those of a result that has no zeros.
fn bytes_of_result(columns: usize, is_zero: impl Fn(usize, usize) -> bool) -> f64 {
    let mut ring = Ring::new(Tree::flat(2, 2), vec![tensor(&[400, columns])], tuned(2, &[]));
    let [full, sparse] = [false, true].map(|has_zeros| {
        let size = |_, at| f32::from(!(has_zeros && is_zero(at / columns, at % columns)));
        let gradients = ring.gradients(size);
        ring.step(&gradients).unwrap();
        ring.result_len as f64
    });
    sparse / full
}

#[test]
fn rows_and_columns_of_zeros_cost_almost_no_bytes() {
    for columns in [10, 64, 100, 256, 700, 4096] {
        let bytes =
            bytes_of_result(columns, |row, column| is_among(row, 5) || is_among(column, 20));
        assert!(bytes < if columns < 32 { 1.08 } else { 1.025 }, "{bytes} at {columns} columns");
    }
}

#[test]
fn a_pruning_mask_costs_about_a_bit_a_value_at_most_and_nothing_if_it_is_sparse_enough() {
    let scattered = |percent| bytes_of_result(1024, |r, c| is_among(1024 * r + c, percent));
    assert!(scattered(30) < 1.51 && scattered(60) < 1.02 && scattered(90) < 0.75);
    assert!(bytes_of_result(1024, |r, c| is_among(1024 * r + c / 2, 50) == (c % 2 == 0)) < 1.02);
}

#[test]
fn the_rare_rows_of_a_table_are_cheap_and_nearly_exact_from_the_first_step() {
    for columns in [16, 64, 100, 768] {
        let is_idle = |row: usize, _| !is_among(row, 2);
        let bytes = bytes_of_result(columns, is_idle);
        assert!(bytes < 0.2, "{bytes} at {columns} columns");
        let settings = tuned(2, &[("early_steps", "0")]);
        let mut ring = Ring::new(Tree::flat(4, 2), vec![tensor(&[400, columns])], settings);
        let gradients = ring.gradients(|_, at| f32::from(!is_idle(at / columns, 0)));
        assert!(energy(&ring.errors(&gradients)) < 0.002 * energy(&gradients[0]));
    }
}

#[test]
fn zeros_in_runs_and_triangles_are_decoded_where_they_were() {
    let patterns: [fn(usize, usize) -> bool; 4] =
        [|r, c| c > r, |r, c| (r + c) / 7 % 2 == 0, |r, c| r != c, |r, c| r % 3 == 0 || c % 5 == 0];
    for is_zero in patterns {
        for columns in [9, 33, 64, 130] {
            let mut ring =
                Ring::new(Tree::flat(2, 2), vec![tensor(&[200, columns])], tuned(2, &[]));
            let gradients = ring.gradients(|_, at| f32::from(!is_zero(at / columns, at % columns)));
            let sums = ring.step(&gradients).unwrap();
            assert!(sums.iter().zip(&gradients[0]).all(|(&a, &b)| (a == 0.0) == (b == 0.0)));
        }
    }
}

#[test]
fn any_bytes_decode_as_a_sparse_message() {
    let mut ring = Ring::new(Tree::flat(1, 2), awkward_tensors(), tuned(2, &[]));
    for trial in 0..3000_usize {
        let noise =
            (0..trial).map(|at| xxhash_rust::xxh3::xxh3_64(&(trial << 16 | at).to_le_bytes()));
        let bytes =
            Vec::from_iter([trial as u8, 0, 0, 0].into_iter().chain(noise.map(|n| n as u8)));
        ring.codec.begin();
        decode(&ring.codec, 0, &bytes);
    }
}
