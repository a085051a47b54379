//! What a worker has at hand for one run of blocks, and the steps that `hop` and `plain` share.

use bytemuck::Zeroable;

use crate::accounts::{Accounts, Balances, Reading};
use crate::energy::Total;
use crate::layout::Run;
use crate::measure::Measure;
use crate::memory::{Ahead, Row, Source, read_row, set, times};
use crate::message::Reader;
use crate::random::Key;
use crate::simd::{Line, Vector, inlined};
use crate::sketch::Sketches;
use crate::tile::Work;
use crate::tiling::{ACROSS, SIDE, Tile, Window};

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

/// What a pass over a tile's input has found.
#[derive(Clone, Copy)]
pub struct Input {
    pub energy: f64,
    /// What lies beyond the tile's width counts too.
    pub may_have_zeros: bool,
}

/// Such a pass.
pub struct Survey<V> {
    squares: Total<V>,
    least: V,
}

impl<V: Vector> Survey<V> {
    #[inline(always)]
    pub fn new() -> Self {
        Self { squares: Total::new(), least: V::splat(1.0) }
    }

    #[inline(always)]
    pub fn add(&mut self, row: Row<V>) {
        self.squares.add(row);
        self.least =
            self.least.least_size(row[0].least_size(row[1]).least_size(row[2].least_size(row[3])));
    }

    /// The rows are also in `lines`.
    #[inline(always)]
    pub fn finish(self, lines: &[Line]) -> Input {
        Input {
            energy: self.squares.energy_of(lines),
            may_have_zeros: self.least.zero_lanes() != 0,
        }
    }
}

impl Job<'_, '_> {
    /// Makes the gradient's tile the input.
    #[inline(always)]
    pub fn read_gradient<V: Vector>(&mut self, window: Window) -> Input {
        let (Source { dtype, bytes, factor }, input) = (self.gradient, &mut self.scratch.input);
        let found = V::call(inlined!(move || {
            let mut survey = Survey::<V>::new();
            for row in 0..window.height {
                let values = times(read_row(dtype, bytes, window.row(row)), factor);
                survey.add(values);
                set(input, row, values);
            }
            survey.finish(&input[..ACROSS * window.height])
        }));
        self.outcome.measure.gradient_energy += found.energy;
        if let Some(Sketcher { sketches, key, .. }) = &mut self.sketcher {
            let key = key.child(self.run.place_of(&window) as u64);
            sketches.gradient.add_tile::<V>(&self.scratch.input[..ACROSS * window.height], key);
        }
        found
    }

    pub fn sketches_sent(&self) -> bool {
        self.sketcher.as_ref().is_some_and(|it| it.is_owner)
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

    #[inline(always)]
    pub fn note_staged(&mut self, staged: &Reading) {
        self.outcome.checksum = self.outcome.checksum.wrapping_add(staged.checksum);
        self.outcome.measure.residual_energy += staged.residual_energy;
    }

    /// Stages the balances, with `recent` only at the places that it `keeps`. All of them wait.
    #[inline(always)]
    pub fn stage_waiting<V: Vector>(&mut self, window: Window, keeps: &[u64; SIDE]) {
        let staged =
            self.staged.write_all::<V>(self.run, window, &mut self.scratch.balances, keeps);
        self.note_staged(&staged);
        self.outcome.measure.waiting_energy += staged.residual_energy;
    }

    /// Stages a tile's accounts as they are.
    #[inline(always)]
    pub fn wait<V: Vector>(&mut self, window: Window) {
        self.read_accounts::<V>(window);
        self.stage_waiting::<V>(window, &[u64::MAX; SIDE]);
    }

    /// What the `next` tile will read, if there is one.
    #[inline(always)]
    pub fn ahead(&self, window: Window, next: Option<Window>) -> Ahead {
        let (rows, next) = next.map_or((0, window), |next| (next.height, next));
        let gradient = (self.gradient.dtype.size(), self.gradient.bytes, next);
        let Accounts { residual, recent } = self.accounts;
        Ahead::new([gradient, (size_of::<f32>(), residual, next), (1, recent, next.packed())], rows)
    }

    /// `None` if any value was not finite. All such values end up in the residual.
    pub fn finish(self) -> Option<Outcome> {
        self.outcome.measure.residual_energy.is_finite().then_some(self.outcome)
    }
}
