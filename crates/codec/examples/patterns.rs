//! Prints the error and the bits of drawn patterns of unequal steps, to compare two versions by.
//!
//! `cargo run --release --example patterns FIRST LAST` gives a line for each seed: the seed, the
//! pattern, the worst and the mean squared error over a step's own energy, and a result's bits a value.

#[allow(dead_code)]
#[path = "../tests/ring/simulation.rs"]
mod simulation;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use simulation::{Ring, Tree, energy, tensor, tuned};

const STEPS: usize = 500;
const JUDGED_FROM: usize = 200;

fn between(random: &mut SmallRng, least: f32, most: f32) -> f32 {
    random.random_range(least.ln()..most.ln()).exp()
}

fn each(size: impl FnMut(usize) -> f32) -> Vec<f32> {
    (0..STEPS).map(size).collect()
}

/// A name, and each step's size. In a table, only the rows that are looked up have that size.
fn draw(kind: u64, random: &mut SmallRng) -> (String, Vec<f32>) {
    let (size, phase) = (between(random, 4.0, 1e5).round(), random.random_range(0..100));
    let high_if = |is_high| if is_high { size } else { 1.0 };
    let period = between(random, 4.0, 80.0) as usize;
    let high = between(random, 1.0, 0.7 * period as f32) as usize;
    let chance = f64::from(random.random_range(1..10)) / 10.0;
    match kind {
        0 | 1 => (
            format!("bursts\t{size} in {high} of {period}"),
            each(|step| high_if((step + phase) % period < high)),
        ),
        2 => {
            let (low, period) = (between(random, 1.0, 6.0) as usize, random.random_range(20..150));
            let sizes = each(|step| high_if((step + phase) % period >= low));
            (format!("dips\t{size} in {low} of {period}"), sizes)
        }
        3 => (format!("drawn\t{size} at {chance}"), each(|_| high_if(random.random_bool(chance)))),
        4 => {
            let (fold, rise) = (between(random, 3.0, 20.0), between(random, 5.0, 500.0));
            let during = 300 + phase..300 + phase + random.random_range(1..7);
            let rise_in = |step| if during.contains(&step) { rise } else { 1.0 };
            let sizes = each(|step| [1.0, fold][step % 2] * rise_in(step));
            (format!("widened\t{fold:.0}-fold, {rise:.0} in {during:?}"), sizes)
        }
        5 => (format!("table\t{size} at {chance}"), each(|_| high_if(random.random_bool(chance)))),
        6 => {
            let second = 300 + period..300 + period + random.random_range(0..8);
            let is_high = |step| (300..300 + high).contains(&step) || second.contains(&step);
            (format!("rises\t{size} for {high}, {second:?}"), each(|step| high_if(is_high(step))))
        }
        _ => {
            let (range, mut level) = (size.powf(0.7), 1.0);
            let sizes = each(|step| {
                if step % high == 0 {
                    level = between(random, 1.0, range);
                }
                level
            });
            (format!("levels\tup to {range:.0}, for {high}"), sizes)
        }
    }
}

fn main() {
    let seeds = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<u64>().unwrap()));
    for seed in seeds[0]..seeds[1] {
        let random = &mut SmallRng::seed_from_u64(seed / 2);
        let (name, sizes) = draw(seed / 2 % 8, random);
        let (is_table, stale_above) = (name.starts_with("table"), ["inf", "16"][seed as usize % 2]);
        let widths: &[u8] = if is_table || random.random_bool(0.7) { &[2] } else { &[2, 3] };
        let (tree, rows) = (Tree::both_ways(widths), if is_table { 256 } else { 16 });
        let (workers, lookups) = (tree.workers(), between(random, 1.0, 6.0) as usize);
        let settings = tuned(2, &[("stale_above", stale_above)]);
        let mut ring = Ring::new(tree, vec![tensor(&[rows, 64])], settings);
        let (mut errors, mut bytes) = (Vec::new(), Vec::new());
        for &size in &sizes {
            let mut by_row = vec![vec![if is_table { 1.0 } else { size }; rows]; workers];
            for lookup in 0..if is_table && size > 1.0 { lookups * workers } else { 0 } {
                by_row[lookup % workers][random.random_range(0..rows)] =
                    size * between(random, 0.5, 2.0);
            }
            let gradients = ring.gradients(|worker, at| by_row[worker][at / 64]);
            let own: f64 = gradients.iter().map(|it| energy(it)).sum();
            errors.push(energy(&ring.errors(&gradients)) / own);
            bytes.push(ring.result_len as f64);
        }
        let mean =
            |all: &[f64]| all[JUDGED_FROM..].iter().sum::<f64>() / (STEPS - JUDGED_FROM) as f64;
        let worst = errors[JUDGED_FROM..].iter().copied().fold(0.0, f64::max);
        let (error, bits) = (mean(&errors), mean(&bytes) / (8 * rows) as f64);
        println!(
            "{seed}\t{stale_above}\t{name}, {workers}x{lookups}\t{worst:.2}\t{error:.3}\t{bits:.2}"
        );
    }
}
