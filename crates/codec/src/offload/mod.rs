//! Hands the arithmetic of compressed tiles to a device. Their places, masks and lengths in a message
//! are still found here. If any tile of a run has an extreme size, the CPU does the run again.

mod buffers;

use bytemuck::{Zeroable, bytes_of, cast_slice, cast_slice_mut};

use self::buffers::{GRID_TABLES, Part, Pass, Report, TABLES, Tile};
use crate::accounts::{Accounts, Reading, checksum_from};
use crate::hop::Sent;
use crate::job::{Job, Sketcher};
use crate::layout::Run;
use crate::mask::{Mask, Rows};
use crate::measure::Measure;
use crate::memory::Sink;
use crate::message::{Reader, Writer};
use crate::rule::Rule;
use crate::simd::{Kernel, Vector};
use crate::sketch::Sketches;
use crate::tiling::Window;

/// Runs the kernel of `crates/gpu`.
pub trait Device: Send + Sync {
    fn launch(&self, launch: &mut Launch<'_>);
}

/// Only the codec makes one, so each buffer has room for all that the kernel does with it.
pub struct Launch<'a> {
    is_hop: bool,
    read: [&'a [u8]; 10],
    written: [&'a mut [u8]; 2],
    reports: Vec<Report>,
}

impl Launch<'_> {
    /// Or else it delivers sums.
    pub fn is_hop(&self) -> bool {
        self.is_hop
    }

    pub fn tiles(&self) -> u32 {
        self.reports.len() as u32
    }

    /// Those that the kernel reads and those that it writes, in the order of its `Buffers`.
    pub fn buffers(&mut self) -> ([&[u8]; 10], [&mut [u8]; 3]) {
        let [first, second] = &mut self.written;
        (self.read, [first, second, cast_slice_mut(&mut self.reports)])
    }

    /// Once the kernel has run: whether it has left nothing to the CPU.
    pub fn is_done(&self) -> bool {
        self.reports.iter().all(|report| report.is_rare == 0)
    }
}

/// The tiles of some messages.
#[derive(Default)]
struct Parts {
    parts: Vec<Part>,
    masks: Vec<Rows>,
    bytes: Vec<u8>,
}

impl Parts {
    fn take(&mut self, reader: &mut Reader<'_>, place: (&Run, &Window), full: &Mask) {
        let part = reader.tile(place, full).map(|(codec, bytes)| {
            if self.masks.last() != Some(&codec.mask.rows) {
                self.masks.push(codec.mask.rows);
            }
            self.bytes.extend(bytes);
            Part {
                key: codec.key.0,
                at: (self.bytes.len() - bytes.len()) as u64,
                scaled: [codec.scaled.columns, codec.scaled.rows],
                grid: codec.grid.number(),
                mask: self.masks.len() as i32 - 1,
            }
        });
        self.parts.push(part.unwrap_or(Part { mask: -1, ..Part::default() }));
    }

    /// `None` if any tile is rare.
    fn launch(
        &self,
        (device, is_hop): (&dyn Device, bool),
        (pass, tiles): (Pass, &[Tile]),
        [gradient, residual, recent]: [&[u8]; 3],
        [written, staged_recent]: [&mut [u8]; 2],
    ) -> Option<Vec<Report>> {
        let mut launch = Launch {
            is_hop,
            read: [
                &TABLES,
                cast_slice(&*GRID_TABLES),
                bytes_of(&pass),
                cast_slice(tiles),
                cast_slice(&self.parts),
                cast_slice(&self.masks),
                &self.bytes,
                gradient,
                residual,
                recent,
            ],
            written: [written, staged_recent],
            reports: vec![Report::zeroed(); tiles.len()],
        };
        device.launch(&mut launch);
        launch.is_done().then_some(launch.reports)
    }
}

fn tile_at(window: Window) -> Tile {
    let Window { start, stride, height, width, last_width, .. } = window;
    Tile {
        start: start as u64,
        packed_start: window.packed().start as u64,
        sides: [stride, height, width, last_width].map(|side| side as u32),
        ..Tile::default()
    }
}

/// As [`Hop`](crate::hop::Hop). If it gives `None`, it has changed nothing but the staged accounts.
pub struct Hop<'a, 'b, 'c, 'd>(
    pub &'a dyn Device,
    pub &'a mut Job<'b, 'c>,
    pub Rule,
    pub &'a mut Writer<'d>,
);

impl Kernel for Hop<'_, '_, '_, '_> {
    type Output = Option<()>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Option<()> {
        let Self(device, job, rule, writer) = self;
        let (reports, mut full) = (launch_hop(device, job, rule, writer)?, Mask::EMPTY);
        for (window, report) in job.run.windows().zip(&reports) {
            full.fill(&window);
            let (mask, place) = (Mask::new(report.mask), job.run.place_of(&window));
            let [read, staged] = &report.checksums;
            let [read, staged] =
                [checksum_from::<V>(read, place), checksum_from::<V>(staged, place)]
                    .map(|checksum| Reading { checksum, residual_energy: report.staged_energy });
            job.note(read, staged);
            job.outcome.measure.gradient_energy += report.gradient_energy;
            if let Some(Sketcher { sketches, key, .. }) = &mut job.sketcher {
                let key = key.child(place as u64);
                sketches.gradient.add_sums(&report.sketches[0], key);
                sketches.delivered.add_sums(&report.sketches[1], key);
            }
            job.outcome.measure.waiting_energy += report.waiting_energy;
            if let Some((_, bytes)) = writer.tile((job.run, &window), &mask, &full) {
                bytes.copy_from_slice(&report.bytes[..bytes.len()]);
                let Report { input_energy, their_error, error, sent_energy, holdback, .. } =
                    *report;
                Sent { input_energy, their_error, error, sent_energy, holdback }
                    .note(&mut job.outcome, bytes);
            }
        }
        Some(())
    }
}

fn launch_hop(
    device: &dyn Device,
    job: &mut Job,
    rule: Rule,
    writer: &Writer,
) -> Option<Vec<Report>> {
    let (run, mut children) = (job.run, job.children.to_vec());
    let (mut parts, mut tiles, mut full) = (Parts::default(), Vec::new(), Mask::EMPTY);
    for window in run.windows() {
        full.fill(&window);
        children.iter_mut().for_each(|child| parts.take(child, (run, &window), &full));
        let (codec, format) = writer.full_tile((run, &window), &full);
        let sketch_key = job.sketcher.as_ref().map(|it| it.key.child(run.place_of(&window) as u64));
        tiles.push(Tile {
            key: codec.key.0,
            sketch_key: sketch_key.map_or(0, |key| key.0),
            grid: codec.grid.number(),
            most_sparse_count: format.most_sparse_count(&full) as u32,
            may_scale: [codec.scaled.columns, codec.scaled.rows].map(|sent| (sent != 0).into()),
            ..tile_at(window)
        });
    }
    let (gradient, Accounts { residual, recent }) = (job.gradient, job.accounts);
    let pass = Pass {
        rule: rule.numbers(),
        dtype: gradient.dtype as u32,
        children: children.len() as u32,
        keeps_sent: job.sketches_sent().into(),
        has_sketch: job.sketcher.is_some().into(),
        factor: gradient.factor,
        has_gradient: (!gradient.bytes.is_empty()).into(),
        has_accounts: (!residual.is_empty()).into(),
        column_bits: run.tiling.column_bits as u32,
    };
    let staged = [&mut *job.staged.residual, &mut *job.staged.recent];
    let reports =
        parts.launch((device, true), (pass, &tiles), [gradient.bytes, residual, recent], staged)?;
    job.children.swap_with_slice(&mut children);
    Some(reports)
}

/// Delivers a compressed run, and measures it. If it gives `None`, it has changed only the sums.
pub struct Deliver<'a, 'b, 'c>(
    pub &'a dyn Device,
    pub &'a Run,
    pub &'a mut Reader<'b>,
    pub &'a mut Sink<'c>,
    pub &'a mut Sketches,
);

impl Kernel for Deliver<'_, '_, '_> {
    type Output = Option<Measure>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Option<Measure> {
        let Self(device, run, reader, sink, sketches) = self;
        let (mut parts, mut full, mut copy) = (Parts::default(), Mask::EMPTY, reader.clone());
        for window in run.windows() {
            full.fill(&window);
            parts.take(&mut copy, (run, &window), &full);
        }
        let (dtype, column_bits) = (sink.dtype as u32, run.tiling.column_bits as u32);
        let pass = Pass { dtype, factor: sink.factor, column_bits, ..Pass::default() };
        let (tiles, mut measure) = (Vec::from_iter(run.windows().map(tile_at)), Measure::default());
        let reports =
            parts.launch((device, false), (pass, &tiles), [&[]; 3], [sink.bytes, &mut []])?;
        for (window, Report { sent_energy, .. }) in run.windows().zip(&reports) {
            full.fill(&window);
            if let Some((codec, bytes)) = reader.tile((run, &window), &full) {
                let spread = codec.codes(bytes).spread::<V>(codec.mask);
                sketches.note_noise(sent_energy * codec.noise(), spread.into());
                measure.note_delivered(*sent_energy, codec.mask.count, bytes);
            }
        }
        Some(measure)
    }
}
