//! Row and column scales put less noise on quiet values, and add none to the total.

use crate::simulation::{Ring, Tree, energy, tensor, tuned};

/// Every other row and every other column is a quarter of the size, and every fourth row is idle.
fn size(place: usize, columns: usize) -> f32 {
    [1.0, 0.25, 1.0, 0.0][place / columns % 4] * [1.0, 0.25][place % columns % 2]
}

fn ring(columns: usize, scales: &str) -> Ring {
    let settings = tuned(2, &[("row_column_scales", scales)]);
    Ring::new(Tree::flat(1, 2), vec![tensor(&[512, columns])], settings)
}

/// The mean over the values of each one's squared error, relative to its own usual size.
fn relative_error_after(ring: &mut Ring, columns: usize, step_sizes: &[f32]) -> f32 {
    let mut errors = Vec::new();
    for step_size in step_sizes {
        let gradients = ring.gradients(|_, place| step_size * size(place, columns));
        errors = ring.errors(&gradients).iter().map(|error| error / step_size).collect();
    }
    let busy = || (0..512 * columns).filter(|&place| size(place, columns) > 0.0);
    busy().map(|place| (errors[place] / size(place, columns)).powi(2)).sum::<f32>()
        / busy().count() as f32
}

#[test]
fn small_rows_and_columns_get_noise_of_their_own_size() {
    for columns in [10, 64, 100, 256, 300] {
        let [with, without] = ["on", "off"]
            .map(|scales| relative_error_after(&mut ring(columns, scales), columns, &[1.0; 20]));
        assert!(with < 0.2 && without > 0.6, "{with} and {without} at {columns} columns");
    }
}

#[test]
fn each_matrix_of_a_stack_has_scales_of_its_own() {
    for columns in [100, 256] {
        let (values, settings) = (128 * columns, || tuned(2, &[]));
        let size = |place: usize| [1.0, 0.1][(place / values + place) % 2];
        let mut stack = Ring::new(Tree::flat(1, 2), vec![tensor(&[8, 128, columns])], settings());
        let mut errors = Vec::new();
        for _ in 0..20 {
            let gradients = stack.gradients(|_, place| size(place));
            errors = stack.errors(&gradients);
        }
        let error: f32 = (0..8 * values).map(|place| (errors[place] / size(place)).powi(2)).sum();
        assert!(error < 0.25 * (8 * values) as f32, "{error} at {columns} columns");
    }
}

#[test]
fn a_spike_or_a_new_loss_scale_does_not_upset_them() {
    let mut ring = ring(64, "on");
    relative_error_after(&mut ring, 64, &[1.0; 20]);
    let spike = ring.gradients(|_, place| if place % 64 == 1 { 300.0 } else { 0.0 });
    ring.step(&spike).unwrap();
    assert!(relative_error_after(&mut ring, 64, &[1.0; 40]) < 0.3);
    for loss_scale in [65536.0, 1e20, 0.5] {
        assert!(relative_error_after(&mut ring, 64, &[loss_scale; 70]) < 0.25, "{loss_scale}");
    }
}

/// The worst step's squared error over its sum's energy. `size` takes the step, row and column.
fn worst_error(columns: usize, scales: &str, size: fn(usize, usize, usize) -> f32) -> f64 {
    let settings = tuned(2, &[("row_column_scales", scales)]);
    let mut ring = Ring::new(Tree::both_ways(&[2]), vec![tensor(&[99, columns])], settings);
    let errors = (0..340).map(|step| {
        let gradients = ring.gradients(|_, place| size(step, place / columns, place % columns));
        energy(&ring.errors(&gradients)) / gradients.iter().map(|it| energy(it)).sum::<f64>()
    });
    errors.fold(0.0, f64::max)
}

#[test]
fn they_never_make_a_step_much_worse() {
    fn wakes(step: usize, at: usize, quiet: f32) -> f32 {
        if step < 300 && at % 2 == 1 { quiet } else { 1.0 }
    }
    let sizes: [fn(usize, usize, usize) -> f32; 5] = [
        |step, _, column| wakes(step, column, 0.0),
        |step, _, column| wakes(step, column, 0.01),
        |step, row, _| wakes(step, row, 0.01),
        |step, _, column| if column % 2 == 0 || step % 150 == 149 { 1.0 } else { 0.0 },
        |step, row, column| if column == 0 || (row + step) % 5 == 0 { 1.0 } else { 0.0 },
    ];
    for (case, size) in sizes.into_iter().enumerate() {
        for columns in [10, 64, 256, 300] {
            let [with, without] = ["on", "off"].map(|scales| worst_error(columns, scales, size));
            assert!(with < 2.0 * without, "case {case}, {columns} columns: {with} for {without}");
        }
    }
}

#[test]
fn a_rare_row_of_one_worker_puts_no_magnified_error_on_a_dense_column() {
    for tree in [Tree::stars(&[(3, 1)]), Tree::stars(&[(3, 2)]), Tree::both_ways(&[2])] {
        for columns in [288, 512] {
            let [with, without] = ["on", "off"].map(|scales| {
                let settings = tuned(2, &[("row_column_scales", scales)]);
                let mut ring = Ring::new(tree.clone(), vec![tensor(&[32, columns])], settings);
                let errors = (0..300).map(|step| {
                    let gradients = ring.gradients(|worker, at| {
                        let is_used = (worker, at / columns) == (step % 3, step * 7 % 32);
                        if is_used || at % columns == 0 { 1.0 } else { 0.01 }
                    });
                    energy(&ring.errors(&gradients))
                });
                errors.sum::<f64>()
            });
            assert!(with < 1.5 * without, "{tree:?}, {columns} columns: {with} for {without}");
        }
    }
}

#[test]
fn quiet_columns_of_a_low_or_very_wide_matrix_get_noise_of_their_own_size() {
    let low = [2, 4, 8, 16, 23].map(|rows| [rows, 1000]);
    let wide = [[64, 8000], [24, 30_000]];
    for [rows, columns] in low.into_iter().chain(wide) {
        let mut ring = Ring::new(Tree::flat(1, 2), vec![tensor(&[rows, columns])], tuned(2, &[]));
        let is_quiet = |place: &usize| (place % columns).is_multiple_of(10);
        let gradients = ring.gradients(|_, place| if is_quiet(&place) { 0.03 } else { 1.0 });
        let errors = ring.errors(&gradients);
        let quiet =
            Vec::from_iter((0..rows * columns).filter(is_quiet).map(|at| errors[at] / 0.03));
        // Without column scales it is 130.
        let error = energy(&quiet) / quiet.len() as f64;
        assert!(error < 6.0, "{error} at {rows} by {columns}");
    }
}

#[test]
fn columns_that_differ_three_thousandfold_all_get_noise_near_their_own_size() {
    let mut ring = Ring::new(Tree::flat(1, 2), vec![tensor(&[1024, 64])], tuned(2, &[]));
    let size = |place: usize| 3000_f32.powf(-((place % 64) as f32) / 63.0);
    let gradients = ring.gradients(|_, place| size(place));
    let errors = ring.errors(&gradients);
    for column in 0..64 {
        let own = Vec::from_iter(errors[column..].iter().step_by(64).map(|it| it / size(column)));
        let error = energy(&own) / own.len() as f64;
        assert!(error < 4.0, "{error} in column {column}");
    }
}
