//! What a worker has at hand for one run of blocks, and the steps that `hop` and `plain` share.

use bytemuck::Zeroable;

use crate::accounts::{Accounts, Balance, Reading, Totals};
use crate::dtype::Dtype::Float32;
use crate::energy::Total;
use crate::layout::Run;
use crate::measure::Measure;
use crate::memory::{Ahead, Row, Source, get, read_row, set, times};
use crate::message::Reader;
use crate::random::Key;
use crate::simd::{Vector, inlined};
use crate::sketch::Sketches;
use crate::strided::Strided;
use crate::tile::Work;
use crate::tiling::{ACROSS, SIDE, Tile, Window};

/// Room for one tile of all that a job handles.
#[derive(Zeroable)]
pub struct Scratch {
    pub input: Tile,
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
    /// `None` for an exact tensor, and in a job that compresses nothing.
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
        self.least = self.least.least_size(row);
    }

    /// The rows are also in the `tile`.
    #[inline(always)]
    pub fn finish(self, tile: &Tile, height: usize) -> Input {
        Input {
            energy: self.squares.energy_of(height, inlined!(|row| get(tile, row))),
            may_have_zeros: self.least.zero_lanes() != 0,
        }
    }
}

/// Fills the `tile` with so many `rows` times a `factor`.
#[inline(always)]
fn copy<V: Vector>(
    rows: impl Fn(usize) -> Row<V>,
    factor: f32,
    tile: &mut Tile,
    height: usize,
) -> Input {
    V::call(inlined!(move || {
        let mut survey = Survey::<V>::new();
        for row in 0..height.min(SIDE) {
            let values = times(rows(row), factor);
            survey.add(values);
            set(tile, row, values);
        }
        survey.finish(tile, height)
    }))
}

impl Job<'_, '_> {
    /// Makes the gradient's tile the input.
    #[inline(always)]
    pub fn read_gradient<V: Vector>(&mut self, window: Window) -> Input {
        let (Source { dtype, bytes, factor }, input) = (self.gradient, &mut self.scratch.input);
        let found = match window.is_wide() && dtype == Float32 && !bytes.is_empty() {
            true => {
                let rows = Strided::<_, ACROSS>::new(bytes, window);
                let row =
                    inlined!(move |row| read_row(Float32, rows.row(row).as_flattened(), 0..SIDE));
                copy::<V>(row, factor, input, window.height)
            }
            false => {
                let row = inlined!(move |row| read_row(dtype, bytes, window.row(row)));
                copy::<V>(row, factor, input, window.height)
            }
        };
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
    pub fn note(&mut self, read: Reading, staged: Reading) {
        self.outcome.read_checksum = self.outcome.read_checksum.wrapping_add(read.checksum);
        self.outcome.checksum = self.outcome.checksum.wrapping_add(staged.checksum);
        self.outcome.measure.residual_energy += staged.residual_energy;
    }

    /// Stages what `keeps` leaves of each row of a tile's accounts. All of that waits.
    #[inline(always)]
    pub fn keep<V: Vector>(
        &mut self,
        window: Window,
        mut keeps: impl FnMut(&mut Scratch, usize, Balance<V>) -> Balance<V>,
    ) {
        let Self { run, accounts, .. } = *self;
        let (scratch, mut staged) = (&mut *self.scratch, self.staged.reborrow());
        let (read, staged) = V::call(inlined!(move || {
            let (mut read, mut written) = (Totals::new(), Totals::new());
            for row in 0..window.height {
                let old = accounts.row(window, row);
                let new = keeps(scratch, row, old);
                read.add(old);
                written.add(new);
                staged.write(window, row, new);
            }
            (
                read.finish(run, window, accounts.residual),
                written.finish(run, window, staged.residual),
            )
        }));
        self.note(read, staged);
        self.outcome.measure.waiting_energy += staged.residual_energy;
    }

    /// Stages a tile's accounts as they are.
    #[inline(always)]
    pub fn wait<V: Vector>(&mut self, window: Window) {
        self.keep::<V>(window, inlined!(|_: &mut Scratch, _, balance| balance));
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
