//! Runs that travel as float32, or not at all. They deliver the whole residual of each value that
//! they send.

use crate::accounts::{Balance, Reading, Totals};
use crate::dtype::Dtype::Float32;
use crate::energy::energy;
use crate::job::{Job, Outcome, Scratch};
use crate::mask;
use crate::memory::{Row, get, only, read_row, set, sum, write_row};
use crate::simd::{Kernel, Vector, inlined};
use crate::tiling::{Tile, Window};

/// Which values a hop sends. The accounts of the others wait.
#[derive(Clone, Copy, PartialEq)]
pub enum Sends {
    All,
    /// Those whose input is not zero.
    Live,
}

/// A hop that writes these bytes. It gives `None` if any value is not finite.
pub struct Plain<'a, 'b>(pub Job<'a, 'b>, pub Sends, pub &'a mut [u8]);

impl Kernel for Plain<'_, '_> {
    type Output = Option<Outcome>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Option<Outcome> {
        let Self(mut job, sends, message) = self;
        let mut later = job.run.windows().skip(job.run.tiling.tiles_ahead());
        for window in job.run.windows() {
            let (height, mut ahead) = (window.height, job.ahead(window, later.next()));
            let mut input_energy = job.read_gradient::<V>(window).energy;
            let input = &mut job.scratch.input;
            for child in job.children.iter().filter(|child| child.counts) {
                for row in 0..height {
                    add_to::<V>(input, row, read_row(Float32, child.plain, window.row(row)));
                }
            }
            if !job.children.is_empty() {
                input_energy = energy_of::<V>(input, height);
            }
            let paid_energy = match sends {
                Sends::All => pay_all::<V>(&mut job, window),
                Sends::Live => pay_live::<V>(&mut job, window),
            };
            let input = &job.scratch.input;
            for row in 0..height {
                write_row::<V>(Float32, message, window.row(row), get(input, row));
                ahead.fetch_row();
            }
            let sent_energy =
                if paid_energy == 0.0 { input_energy } else { energy_of::<V>(input, height) };
            if !sent_energy.is_finite() {
                return None;
            }
            job.sketch_sent::<V>(window);
            job.outcome.has_sent |= sent_energy > 0.0;
            job.outcome.measure.input_energy += input_energy;
            job.outcome.measure.error_energy += paid_energy;
            job.outcome.measure.added_energy += sent_energy - input_energy;
        }
        job.finish()
    }
}

/// Moves the residual to the input, and gives its energy.
#[inline(always)]
fn pay_all<V: Vector>(job: &mut Job<'_, '_>, window: Window) -> f64 {
    if job.staged.residual.is_empty() {
        return 0.0;
    }
    let mut totals = Totals::<V>::new();
    for row in 0..window.height {
        let balance = job.accounts.row(window, row);
        totals.add(balance);
        add_to(&mut job.scratch.input, row, balance.residual);
        job.staged.write(window, row, Balance::<V>::zero());
    }
    let read = totals.finish(job.run, window, job.accounts.residual);
    job.note(read, Reading { checksum: 0, residual_energy: 0.0 });
    read.residual_energy
}

/// The same, but only where the input is live.
#[inline(always)]
fn pay_live<V: Vector>(job: &mut Job<'_, '_>, window: Window) -> f64 {
    let keeps = inlined!(|Scratch { input, work }: &mut Scratch, row, balance: Balance<V>| {
        let live = mask::live::<V>(get(input, row));
        set(&mut work.tile, row, only(balance.residual, live));
        add_to(input, row, only(balance.residual, live));
        Balance::new(only(balance.residual, !live), only(balance.recent(), !live))
    });
    job.keep::<V>(window, keeps);
    energy_of::<V>(&job.scratch.work.tile, window.height)
}

#[inline(always)]
fn energy_of<V: Vector>(tile: &Tile, height: usize) -> f64 {
    energy::<V>(height, inlined!(|row| get(tile, row)))
}

#[inline(always)]
fn add_to<V: Vector>(tile: &mut Tile, row: usize, values: Row<V>) {
    let sums = sum(get(tile, row), values);
    set(tile, row, sums);
}

/// Stages the accounts unchanged, for a tensor that nobody has added.
pub struct Wait<'a, 'b>(pub Job<'a, 'b>);

impl Kernel for Wait<'_, '_> {
    type Output = Option<Outcome>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Option<Outcome> {
        let Self(mut job) = self;
        for window in job.run.windows() {
            job.wait::<V>(window);
        }
        job.finish()
    }
}
