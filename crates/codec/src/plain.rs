//! Runs that travel as float32, or not at all. They deliver the whole residual of each value that
//! they send.

use crate::accounts::Balances;
use crate::dtype::Dtype::Float32;
use crate::energy::energy;
use crate::job::{Job, Outcome, Scratch, add_to};
use crate::mask;
use crate::memory::{get, only, read_row, set, write_row};
use crate::simd::{Kernel, Vector};
use crate::tiling::{ACROSS, Tile};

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
            let (lines, mut ahead) = (..ACROSS * window.height, job.ahead(window, later.next()));
            let mut input_energy = job.read_gradient::<V>(window);
            let owed = job.read_accounts::<V>(window).residual_energy;
            let Scratch { input, balances, work } = &mut *job.scratch;
            for child in job.children.iter().filter(|child| child.counts) {
                for row in 0..window.height {
                    add_to::<V>(input, row, read_row(Float32, child.plain, window.row(row)));
                }
            }
            if !job.children.is_empty() {
                input_energy = energy::<V>(&input[lines]);
            }
            if sends == Sends::Live {
                set_aside::<V>(input, balances, &mut work.tile, window.height);
            }
            let paid = if sends == Sends::All { &balances.residual } else { &work.tile };
            for row in 0..window.height {
                add_to::<V>(input, row, get(paid, row));
                write_row::<V>(Float32, message, window.row(row), get(input, row));
                ahead.fetch_row();
            }
            let (mut sent_energy, mut paid_energy) = (input_energy, 0.0);
            if owed != 0.0 {
                (sent_energy, paid_energy) =
                    (energy::<V>(&input[lines]), energy::<V>(&paid[lines]));
            }
            if !sent_energy.is_finite() {
                return None;
            }
            job.sketch_sent::<V>(window);
            match sends {
                Sends::All => job.staged.clear::<V>(window),
                Sends::Live => {
                    job.outcome.measure.waiting_energy += job.stage_accounts::<V>(window)
                }
            }
            job.outcome.has_sent |= sent_energy > 0.0;
            job.outcome.measure.input_energy += input_energy;
            job.outcome.measure.error_energy += paid_energy;
            job.outcome.measure.added_energy += sent_energy - input_energy;
        }
        job.finish()
    }
}

/// Where the `input` is live, moves the residual to what is `paid`, and empties `recent`.
#[inline(always)]
fn set_aside<V: Vector>(input: &Tile, balances: &mut Balances, paid: &mut Tile, height: usize) {
    for row in 0..height {
        let live = mask::live::<V>(get(input, row));
        set(paid, row, only(get::<V>(&balances.residual, row), live));
        for account in [&mut balances.residual, &mut balances.recent] {
            let kept = only(get::<V>(account, row), !live);
            set(account, row, kept);
        }
    }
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
