//! What a worker has at hand for one run of blocks, and the steps that `hop` and `plain` share.

use bytemuck::Zeroable;

use crate::accounts::{Accounts, Balances, Reading};
use crate::dtype::Dtype::{Bfloat16, Float32};
use crate::energy::Squares;
use crate::layout::Run;
use crate::measure::Measure;
use crate::memory::{Ahead, Row, Source, get, read_row, set, times};
use crate::message::Reader;
use crate::random::Key;
use crate::simd::{Vector, inlined, unrolled};
use crate::sketch::Sketches;
use crate::tile::Work;
use crate::tiling::{ACROSS, Tile, Window};

/// Room for one tile of all that a job handles.
#[derive(Zeroable)]
pub struct Scratch {
    pub input: Tile,
    pub balances: Balances,
    pub work: Work,
}

/// All is cut to the run.
pub struct Job<'a, 'b> {
    pub run: &'a Run,
    pub gradient: Source<'a>,
    pub children: &'a mut [Reader<'b>],
    pub accounts: Accounts<&'a [u8]>,
    pub staged: Accounts<&'a mut [u8]>,
    pub scratch: &'a mut Scratch,
    /// `None` for an exact tensor.
    pub sketcher: Option<Sketcher<'a>>,
    pub outcome: Outcome,
}

pub struct Sketcher<'a> {
    pub sketches: &'a mut Sketches,
    /// The same on all members.
    pub key: Key,
    pub is_owner: bool,
}

#[derive(Default)]
pub struct Outcome {
    pub measure: Measure,
    /// Of the accounts that were read, and of those that were staged.
    pub read_checksum: u64,
    pub checksum: u64,
    /// Some value other than zero has been sent.
    pub has_sent: bool,
}

impl Job<'_, '_> {
    /// Makes the gradient's tile the input, and gives its energy.
    #[inline(always)]
    pub fn read_gradient<V: Vector>(&mut self, window: Window) -> f64 {
        let (Source { dtype, bytes, factor }, input) = (self.gradient, &mut self.scratch.input);
        let energy = V::call(inlined!(move || {
            let mut squares = Squares::<V>::new();
            for row in 0..window.height {
                let values = times(read_row(dtype, bytes, window.row(row)), factor);
                squares.add(values);
                set(input, row, values);
            }
            squares.energy_of(&input[..ACROSS * window.height])
        }));
        self.outcome.measure.gradient_energy += energy;
        if let Some(Sketcher { sketches, key, .. }) = &mut self.sketcher {
            let key = key.child(self.run.place_of(&window) as u64);
            sketches.gradient.add_tile::<V>(&self.scratch.input[..ACROSS * window.height], key);
        }
        energy
    }

    /// The input has become what was sent.
    #[inline(always)]
    pub fn sketch_sent<V: Vector>(&mut self, window: Window) {
        if let Some(Sketcher { sketches, key, is_owner: true }) = &mut self.sketcher {
            let key = key.child(self.run.place_of(&window) as u64);
            sketches.delivered.add_tile::<V>(&self.scratch.input[..ACROSS * window.height], key);
        }
    }

    #[inline(always)]
    pub fn read_accounts<V: Vector>(&mut self, window: Window) -> Reading {
        let reading = self.accounts.read::<V>(self.run, window, &mut self.scratch.balances);
        self.outcome.read_checksum = self.outcome.read_checksum.wrapping_add(reading.checksum);
        reading
    }

    /// Gives the residual's energy.
    #[inline(always)]
    pub fn stage_accounts<V: Vector>(&mut self, window: Window) -> f64 {
        let staged = self.staged.write::<V>(self.run, window, &self.scratch.balances);
        self.outcome.checksum = self.outcome.checksum.wrapping_add(staged.checksum);
        self.outcome.measure.residual_energy += staged.residual_energy;
        staged.residual_energy
    }

    /// Stages a tile's accounts as they are.
    #[inline(always)]
    pub fn wait<V: Vector>(&mut self, window: Window) {
        self.read_accounts::<V>(window);
        self.outcome.measure.waiting_energy += self.stage_accounts::<V>(window);
    }

    /// What the `next` tile will read, if there is one.
    #[inline(always)]
    pub fn ahead(&self, window: Window, next: Option<Window>) -> Ahead<3> {
        let (rows, next) = next.map_or((0, window), |next| (next.height, next));
        let gradient = (self.gradient.dtype, self.gradient.bytes, next);
        let Accounts { residual, recent } = self.accounts;
        Ahead::new([gradient, (Float32, residual, next), (Bfloat16, recent, next.packed())], rows)
    }

    /// `None` if any value was not finite. All such values end up in the residual.
    pub fn finish(self) -> Option<Outcome> {
        self.outcome.measure.residual_energy.is_finite().then_some(self.outcome)
    }
}

/// Adds `values` to a row of `tile`.
#[inline(always)]
pub fn add_to<V: Vector>(tile: &mut Tile, row: usize, values: Row<V>) {
    let mut sums = get::<V>(tile, row);
    unrolled!(|i| sums[i] = sums[i].add(values[i]));
    set(tile, row, sums);
}
