//! Whatever came before, a step's error is bounded by its own size, and residuals stay bounded.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

use crate::conservation::assert_step_conserves;
use crate::simulation::{ONE_BIT_LEAVES, Ring, Tree, energy, tensor, tuned};

const MEMBERS: usize = 8;
const SIDE: usize = 64;

/// Pairs, with one bit on the first hops. That has more error than any plan at 16x.
fn ring(shape: &[usize], tuning: &[(&str, &str)]) -> Ring {
    let settings = tuned(2, &[&[ONE_BIT_LEAVES], tuning].concat());
    Ring::new(Tree::stars(&[(2, 1), (2, 2), (2, 2)]), vec![tensor(shape)], settings)
}

/// Commits a step. Gives its error, over the larger of the sum's energy and the members' together.
fn relative_error(ring: &mut Ring, gradients: &[Vec<f32>]) -> f64 {
    let (sums, mut error, mut truth) = (assert_step_conserves(ring, gradients), 0.0, 0.0);
    for (at, sum) in sums.into_iter().enumerate() {
        let exact: f64 = gradients.iter().map(|gradient| f64::from(gradient[at])).sum();
        assert!(sum == 0.0 || gradients.iter().any(|gradient| gradient[at] != 0.0));
        (error, truth) = (error + (f64::from(sum) - exact).powi(2), truth + exact * exact);
    }
    error / truth.max(gradients.iter().map(|gradient| energy(gradient)).sum()).max(1e-300)
}

/// One value of one member's gradient.
#[derive(Clone, Copy)]
struct At {
    step: usize,
    member: usize,
    row: usize,
    column: usize,
    /// Fresh Gaussian noise.
    noise: f32,
}

/// A number from 0 to 1 that depends only on `keys`.
fn uniform<const N: usize>(keys: [usize; N]) -> f32 {
    (xxhash_rust::xxh3::xxh3_64(bytemuck::cast_slice(&keys)) >> 40) as f32 / (1 << 24) as f32
}

fn gaussian(keys: [usize; 3]) -> f32 {
    SmallRng::seed_from_u64(uniform(keys).to_bits().into()).sample(StandardNormal)
}

fn is_rare(at: At, chance: f32) -> bool {
    uniform([at.step, at.member, at.row]) < chance
}

fn only_if(is_live: bool, at: At) -> f32 {
    if is_live { at.noise } else { 0.0 }
}

type Pattern = (&'static str, fn(At) -> f32);

const PATTERNS: [Pattern; 20] = [
    ("steady", |at| at.noise),
    ("alike and constant", |at| gaussian([0, at.row, at.column])),
    ("members cancel", |at| [1.0, -1.0][at.member / 4] * gaussian([at.step, at.row, at.column])),
    ("sizes over 16-fold", |at| at.noise * 16_f32.powf(uniform([at.step]))),
    ("sizes over 1e12-fold", |at| at.noise * 1e12_f32.powf(uniform([at.step]) - 0.5)),
    ("turns of 25 steps", |at| at.noise * [1.0, 1e3][at.step / 25 % 2]),
    ("two constant tasks", |at| {
        [16.0, 1.0][at.step % 2] * gaussian([at.member + 8 * (at.step % 2), at.row, at.column])
    }),
    ("a spike comes first", |at| at.noise * if at.step < 20 { 1e6 } else { 1.0 }),
    ("a thousandfold shrink", |at| at.noise * if at.step < 150 { 1.0 } else { 1e-3 }),
    ("one value of 1e30", |at| match (at.step, at.member, at.row, at.column) {
        (50, 3, 7, 9) => 1e30,
        _ => at.noise,
    }),
    ("sparse rows", |at| only_if(is_rare(at, 0.02), at)),
    ("sparse rows, and at times all", |at| only_if(is_rare(at, 0.02) || at.step % 100 == 0, at)),
    ("sparse rows and a dense column", |at| only_if(is_rare(at, 0.02) || at.column == 0, at)),
    ("columns that wake and sleep", |at| only_if(at.column % 2 == 0 || at.step / 100 % 2 == 1, at)),
    ("quiet columns that wake", |at| at.noise * if at.column > at.step / 5 { 1e-4 } else { 1.0 }),
    ("70% zeros at random", |at| {
        only_if(uniform([at.step, at.member, at.row, at.column]) < 0.3, at)
    }),
    ("a loud diagonal over a triangle", |at| {
        only_if(at.row >= at.column, at) * if at.row == at.column { 100.0 } else { 1.0 }
    }),
    ("heavy tails", |at| {
        at.noise * (3.0 * gaussian([at.step * 8 + at.member, at.row, at.column])).exp()
    }),
    ("rank one", |at| {
        let key = at.step * 8 + at.member;
        gaussian([key, at.row, 0]) * gaussian([key, at.column, 1])
    }),
    ("one member is 100 times the others", |at| {
        at.noise * if at.member == 2 { 100.0 } else { 1.0 }
    }),
];

fn gradients(ring: &mut Ring, step: usize, pattern: fn(At) -> f32) -> Vec<Vec<f32>> {
    let mut gradients = ring.gradients(|_, _| 1.0);
    for (member, gradient) in gradients.iter_mut().enumerate() {
        for (at, value) in gradient.iter_mut().enumerate() {
            *value = pattern(At { step, member, row: at / SIDE, column: at % SIDE, noise: *value });
        }
    }
    gradients
}

#[test]
fn awkward_gradients_are_conserved_with_a_bounded_error_and_residual() {
    for (name, pattern) in PATTERNS {
        let (mut ring, mut worst, mut largest) = (ring(&[SIDE, SIDE], &[]), 0.0_f64, 0.0_f64);
        for step in 0..400 {
            let gradients = gradients(&mut ring, step, pattern);
            largest = largest.max(gradients.iter().map(|gradient| energy(gradient)).sum());
            worst = worst.max(relative_error(&mut ring, &gradients));
        }
        let residual = ring.residuals.iter().map(|it| energy(it)).sum::<f64>() / largest;
        println!("{name}: worst {worst:.2}, residual {residual:.2}");
        assert!(worst < 1.5 && residual < 60.0, "{name}: an error of {worst}, and {residual} left");
    }
}

/// The figures are those of a model in PyTorch, with dense random rotations and no holdback.
#[test]
fn the_error_is_that_of_the_rule_on_paper() {
    for (name, expected) in [("steady", 0.863), ("sizes over 16-fold", 0.857), ("rank one", 0.632)]
    {
        let pattern = PATTERNS.iter().find(|pattern| pattern.0 == name).unwrap().1;
        let mut ring = ring(&[SIDE, SIDE], &[("early_steps", "0"), ("shrink", "0")]);
        let error = |step| {
            let gradients = gradients(&mut ring, step, pattern);
            relative_error(&mut ring, &gradients)
        };
        let mean = (0..300).map(error).sum::<f64>() / 300.0;
        assert!((mean / expected - 1.0).abs() < 0.03, "{name}: {mean}");
    }
}

/// `RINGSUM_DRAWS` asks for more draws.
#[test]
fn drawn_sizes_and_shapes_keep_every_steps_error_bounded() {
    let shapes: [&[usize]; 8] = [
        &[4096],
        &[5000],
        &[500, 9],
        &[9, 500],
        &[65, 65],
        &[32, 16, 3, 3],
        &[130, 33],
        &[24, 200],
    ];
    let seeds = std::env::var("RINGSUM_DRAWS").map_or(32, |draws| draws.parse().unwrap());
    let mut worst = 0.0_f64;
    for seed in 0..seeds {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (shape, mut size) = (shapes[seed as usize % shapes.len()], 1.0);
        let (range, change) =
            (10_f32.powf(random.random_range(0.0..6.0)), random.random_range(0.02..1.0));
        let (mut ring, live_rows) =
            (ring(shape, &[("drains", "off")]), [1.0, 1.0, 0.5, 0.05][random.random_range(0..4)]);
        for step in 0..160 {
            if random.random_bool(change) {
                size = range.powf(random.random());
            }
            if random.random_bool(0.02) {
                ring.change_roles();
            }
            let is_live =
                |member, at| uniform([step, member, at / shape[shape.len() - 1]]) < live_rows;
            let gradients = ring.gradients(|member, at| size * f32::from(is_live(member, at)));
            let error = relative_error(&mut ring, &gradients);
            assert!(error < 1.5, "{error} in step {step} of seed {seed}");
            worst = worst.max(error);
        }
    }
    println!("the worst step's error is {worst:.2}");
}

#[test]
fn a_lone_leaf_of_256_members_has_a_bounded_error_after_any_steps() {
    let levels = [1, 2, 2, 3, 4, 4, 6, 6].map(|bits| (2, bits));
    let mut ring = Ring::new(
        Tree::stars(&levels),
        vec![tensor(&[SIDE, SIDE])],
        tuned(2, &[ONE_BIT_LEAVES, ("early_steps", "30")]),
    );
    let mut gradients = vec![vec![0.0; SIDE * SIDE]; 256];
    for step in 0..120 {
        let size = if step % 50 == 40 { 1e4 } else { 1.0 };
        gradients[0] = Vec::from_iter((0..SIDE * SIDE).map(|at| size * gaussian([step, at, 0])));
        let error = relative_error(&mut ring, &gradients);
        assert!(error < 1.5, "{error} in step {step}");
    }
}

#[test]
fn residuals_that_are_shared_out_again_and_again_stay_bounded() {
    let mut ring = ring(&[32, SIDE], &[]);
    let mut peak = |steps: std::ops::Range<usize>| {
        let residual = |step| {
            if step % 20 == 0 {
                ring.share_residuals();
            }
            ring.gaussian_step(16_f32.powf(uniform([step]) - 1.0));
            ring.residual_energy() * MEMBERS as f64
        };
        steps.map(residual).fold(0.0, f64::max)
    };
    let (early, late) = (peak(0..2000), peak(2000..6000));
    assert!(late < 1.5 * early, "{early} grew to {late}");
}

/// The residuals' mean energy in each quarter of a run, over a sum's. The gradients have a steady
/// mean that is as large as their noise. `move_residuals` comes before every 24th step.
fn residuals_by_quarter(shrink: &str, move_residuals: fn(&mut Ring, usize)) -> [f64; 4] {
    const QUARTER: usize = 1200;
    let (tree, settings) = (Tree::stars(&[(MEMBERS, 2)]), tuned(2, &[("shrink", shrink)]));
    let (mut ring, mut found) = (Ring::new(tree, vec![tensor(&[16, SIDE])], settings), [0.0; 4]);
    let mean = ring.gradients(|_, _| 1.0).remove(0);
    for step in 0..4 * QUARTER {
        if step % 24 == 0 {
            move_residuals(&mut ring, step);
        }
        let mut gradients = ring.gradients(|_, _| 1.0);
        for gradient in &mut gradients {
            gradient.iter_mut().zip(&mean).for_each(|(value, mean)| *value += mean);
        }
        let sum = energy(&ring.step(&gradients).unwrap());
        let residuals: f64 = ring.residuals.iter().map(|it| energy(it)).sum();
        found[step / QUARTER] += residuals / sum / QUARTER as f64;
    }
    found
}

/// A member leaves, each row of its residual goes to some other, and a new one takes its place.
fn hand_over(ring: &mut Ring, step: usize) {
    let pick = |key: usize, count: usize| (uniform([step, key]) * count as f32) as usize;
    let leaver = pick(usize::MAX, MEMBERS);
    for at in 0..ring.residuals[leaver].len() {
        let heir = (leaver + 1 + pick(at / SIDE, MEMBERS - 1)) % MEMBERS;
        ring.residuals[heir][at] += std::mem::take(&mut ring.residuals[leaver][at]);
    }
    ring.recents[leaver].fill(0);
}

#[test]
fn frequent_exact_saves_leave_residuals_bounded_where_gradients_have_a_steady_mean() {
    for (shrink, most) in [("0", 1.0), ("5", 25.0)] {
        let found = residuals_by_quarter(shrink, |ring, _| ring.share_residuals());
        assert!(found[3] < most && found[3] < 1.1 * found[2], "{found:?} at {shrink}");
    }
}

#[test]
fn short_lived_members_leave_residuals_bounded_without_the_holdback() {
    let found = residuals_by_quarter("0", hand_over);
    assert!(found.into_iter().all(|energy| energy < 2.0), "{found:?}");
}

/// An open bug: journal/bugs/residuals-grow-with-short-lived-workers.md.
#[test]
#[should_panic(expected = "they keep growing")]
fn short_lived_members_leave_residuals_bounded_with_the_holdback() {
    let found = residuals_by_quarter("5", hand_over);
    assert!(found[3] < 1.5 * found[1], "they keep growing: {found:?}");
}
