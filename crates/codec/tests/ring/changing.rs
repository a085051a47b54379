//! Whatever a tensor's gradients are like, and however they change, its error stays bounded.
//!
//! Each seed draws a ring, a shape, a texture, a change and the steps' sizes.
//! `SEEDS=1000..3000 cargo test --release -p ringsum-codec changing -- --nocapture` tries others.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

use crate::simulation::{Ring, Tree, energy, tensor, tuned};

const STEPS: usize = 600;
const WINDOW: usize = 20;
/// A window's squared error, over the energy of the loudest of the last three windows' true sums.
/// Gaussian gradients on 256 workers have about 0.8.
const MOST_ERROR: f64 = 2.0;
/// The typical step's, over its own energy, once a tensor has had `SETTLED` steps to widen. It is
/// the mean share of noise in what is delivered, which is what clipping leaves of it.
const MOST_NOISE_SHARE: f64 = 0.6;
const SETTLED: usize = 150;
/// The residuals' energy at the end, over a step's in the loudest window.
const MOST_RESIDUAL: f64 = 32.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Texture {
    Gaussian,
    HeavyTails,
    Uneven,
    /// Each worker draws a few rows (0) or columns (1). The others have this size.
    Rare(usize, f32),
}

#[derive(Clone, Copy, Debug)]
enum Change {
    Nothing,
    /// Some rows (0) or columns (1) have this size before the turning point, or after it.
    Wakes(usize, f32),
    Sleeps(usize, f32),
    /// They have a gradient in one step of so many.
    Blinks(usize, usize),
    Grows(usize),
    Drifts,
    DenseColumn,
}

#[derive(Clone, Copy, Debug)]
enum Sizes {
    Steady,
    Buckets,
    Turns(f32),
    Lognormal(f32),
    Ramp,
}

#[derive(Debug)]
struct Case {
    levels: &'static [u8],
    shape: [usize; 2],
    texture: Texture,
    change: Change,
    sizes: Sizes,
    turning_point: usize,
    writes_off: bool,
}

impl Case {
    fn draw(seed: u64, random: &mut SmallRng) -> Self {
        fn one<T: Copy>(random: &mut SmallRng, choices: &[T]) -> T {
            *choices.choose(random).unwrap()
        }
        use {Change::*, Sizes::*, Texture::*};
        let is_large = seed.is_multiple_of(40);
        let columns = one(random, &[1, 9, 16, 31, 64, 80, 144, 256, 300]);
        let rows = (random.random_range(1000..if is_large { 2000 } else { 6000 }) / columns).max(8);
        let (side, quiet) = (one(random, &[0, 1]), one(random, &[0.0, 0.01, 0.1]));
        let (period, ratio) = (one(random, &[2, 10, 50]), one(random, &[3.0, 10.0, 30.0]));
        let changes = [
            Nothing,
            Wakes(side, quiet),
            Sleeps(side, quiet),
            Blinks(side, period),
            Grows(side),
            Drifts,
            DenseColumn,
        ];
        Self {
            levels: if is_large { &[2, 3, 4, 6] } else { one(random, &[&[2][..], &[2], &[2, 2]]) },
            shape: [rows, columns],
            texture: one(
                random,
                &[Gaussian, HeavyTails, Uneven, Rare(0, 0.0), Rare(0, 0.01), Rare(1, 0.0)],
            ),
            change: one(random, &changes),
            sizes: one(
                random,
                &[Steady, Steady, Buckets, Turns(ratio), Lognormal(0.5), Lognormal(1.0), Ramp],
            ),
            turning_point: random.random_range(250..450),
            writes_off: random.random(),
        }
    }

    fn step_size(&self, step: usize, random: &mut SmallRng) -> f32 {
        match self.sizes {
            Sizes::Steady => 1.0,
            Sizes::Buckets => 2_f32.powi(random.random_range(0..5)),
            Sizes::Turns(ratio) => [1.0, ratio][step % 2],
            Sizes::Lognormal(spread) => (spread * random.sample::<f32, _>(StandardNormal)).exp(),
            Sizes::Ramp => ((step + 1) as f32 / self.turning_point as f32).min(1.0).powi(2),
        }
    }

    /// Of one worker's rows or columns in one step. Each has a Gaussian `nature` of its own.
    fn line_sizes(
        &self,
        step: usize,
        side: usize,
        natures: &[f32],
        random: &mut SmallRng,
    ) -> Vec<f32> {
        let is_after = step >= self.turning_point;
        let size = |(line, &nature): (usize, &f32)| {
            let texture = match self.texture {
                Texture::Uneven => nature.exp(),
                Texture::Rare(of, quiet)
                    if of == side && random.random::<f32>() > 0.02 * (2.0 * nature).exp() =>
                {
                    quiet
                }
                _ => 1.0,
            };
            let is_chosen = |of| of == side && line % 3 > 0;
            texture
                * match self.change {
                    Change::Wakes(of, quiet) if is_chosen(of) && !is_after => quiet,
                    Change::Sleeps(of, quiet) if is_chosen(of) && is_after => quiet,
                    Change::Blinks(of, period) if is_chosen(of) && !step.is_multiple_of(period) => {
                        0.0
                    }
                    Change::Grows(of)
                        if of == side && line > natures.len() >> (3 - 4 * step / STEPS) =>
                    {
                        0.0
                    }
                    Change::Drifts => (nature * (step as f32 / 60.0).cos()).exp(),
                    _ => 1.0,
                }
        };
        natures.iter().enumerate().map(size).collect()
    }
}

/// The figures that the three limits are on, and the write-offs that no recent 16-fold fall explains.
fn measure(case: &Case, random: &mut SmallRng) -> [f64; 4] {
    let tuning = if case.writes_off { &[("stale_above", "16")][..] } else { &[] };
    let mut ring =
        Ring::new(Tree::both_ways(case.levels), vec![tensor(&case.shape)], tuned(2, tuning));
    let natures =
        case.shape.map(|len| Vec::from_iter((0..len).map(|_| random.sample(StandardNormal))));
    let (mut steps, mut write_offs) = (Vec::new(), 0);
    for step in 0..STEPS {
        let size = case.step_size(step, random);
        let mut gradients = ring.gradients(|_, _| 1.0);
        let mut truth = vec![0.0; gradients[0].len()];
        for gradient in &mut gradients {
            let [rows, columns] =
                [0, 1].map(|side| case.line_sizes(step, side, &natures[side], random));
            for (values, row) in gradient.chunks_mut(columns.len()).zip(rows) {
                for (at, (value, column)) in values.iter_mut().zip(&columns).enumerate() {
                    let is_dense = at == 0 && matches!(case.change, Change::DenseColumn);
                    let tail =
                        if case.texture == Texture::HeavyTails { value.powi(2) } else { 1.0 };
                    *value *= size * tail * if is_dense { 1.0 } else { row * column };
                }
            }
            truth.iter_mut().zip(gradient).for_each(|(sum, value)| *sum += *value);
        }
        let energies = || steps.iter().map(|it: &[f64; 2]| it[1]);
        let top = energies().fold(0.0, f64::max);
        if !energies().rev().take(32).any(|energy| top > 16.0 * 16.0 * energy) {
            write_offs += ring.codec.written_off().len();
        }
        steps.push([energy(&ring.errors(&gradients)), energy(&truth)]);
    }

    let mean = |steps: &[[f64; 2]], which: usize| {
        steps.iter().map(|it| it[which]).sum::<f64>() / WINDOW as f64
    };
    let [errors, energies] =
        [0, 1].map(|which| Vec::from_iter(steps.chunks(WINDOW).map(|it| mean(it, which))));
    let loudest = |energies: &[f64]| energies.iter().copied().fold(f64::MIN_POSITIVE, f64::max);
    let relative = |at: usize| errors[at] / loudest(&energies[at.saturating_sub(2)..=at]);
    let shares = steps[SETTLED..]
        .iter()
        .map(|[error, energy]| error / (error + energy).max(f64::MIN_POSITIVE));
    [
        (0..errors.len()).map(relative).fold(0.0, f64::max),
        shares.sum::<f64>() / (STEPS - SETTLED) as f64,
        ring.residuals.iter().map(|it| energy(it)).sum::<f64>() / loudest(&energies),
        write_offs as f64,
    ]
}

#[test]
fn drawn_gradients_that_change_keep_their_error_bounded_and_lose_no_residual() {
    let seeds = std::env::var("SEEDS").ok().and_then(|seeds| {
        let (first, end) = seeds.split_once("..")?;
        Some(first.parse().unwrap()..end.parse().unwrap())
    });
    let seeds = seeds.unwrap_or(0..120);
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let seeds =
            std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|it| *it < seeds.end);
        Vec::from_iter(seeds.map(|seed| {
            let random = &mut SmallRng::seed_from_u64(seed);
            let case = Case::draw(seed, random);
            (measure(&case, random), seed, case)
        }))
    };
    let results = std::thread::scope(|scope| {
        let threads = [(); 8].map(|()| scope.spawn(work));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    let worst = [0, 1, 2, 3].map(|at| results.iter().map(|it| it.0[at]).fold(0.0, f64::max));
    println!("the worst error, share of noise, residual and write-offs: {worst:.2?}");
    let limits = [MOST_ERROR, MOST_NOISE_SHARE, MOST_RESIDUAL, 0.0];
    let bad = results
        .iter()
        .filter(|(found, ..)| !found.iter().zip(limits).all(|(it, most)| *it <= most));
    let bad = Vec::from_iter(bad.map(|it| format!("{it:.2?}")));
    assert!(bad.is_empty(), "{} of {}:\n{}", bad.len(), results.len(), bad.join("\n"));
}
