//! What a worker does to each compressed tile: it adds up, pays, compresses, and books the error.

use crate::accounts::{Reading, Totals};
use crate::energy::{Factor, Total};
use crate::header;
use crate::job::{Input, Job, Outcome, Scratch, Survey};
use crate::mask::{self, Mask};
use crate::memory::{Ahead, Row, get, only, plus, set, sum};
use crate::message::Writer;
use crate::rule::{Overlaps, Rule, Terms};
use crate::simd::{Kernel, Vector, inlined, unrolled};
use crate::tile::{Sizes, TileCodec};
use crate::tiling::{ACROSS, SIDE, Window};

/// It gives `None` if any value is not finite.
pub struct Hop<'a, 'b, 'c>(pub Job<'a, 'b>, pub Rule, pub &'a mut Writer<'c>);

impl Kernel for Hop<'_, '_, '_> {
    type Output = Option<Outcome>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Option<Outcome> {
        let Self(mut job, rule, writer) = self;
        let (mut full, mut windows) = (Mask::EMPTY, job.run.windows());
        while let Some(window) = windows.next() {
            full.fill(&window);
            let ahead = &mut job.ahead(window, windows.clone().next());
            let (input, their_error) = add_up::<V>(&mut job, window, &full, ahead);
            if !input.energy.is_finite() {
                return None;
            }
            let with_zeros = zeros::<V>(job.scratch, &full, input);
            let mask = with_zeros.as_ref().unwrap_or(&full);
            let Some((codec, bytes)) = writer.tile((job.run, &window), mask, &full) else {
                job.wait::<V>(window);
                continue;
            };

            let mut owed = job.read_accounts::<V>(window);
            if !owed.residual_energy.is_finite() {
                return None;
            }
            // Where the input is zero both accounts wait. That part of the residual still counts
            // towards its energy, or it would grow without bound.
            if with_zeros.is_some() {
                let waiting;
                (owed.recent_energy, waiting) = split::<V>(job.scratch, mask, window.height);
                job.outcome.measure.waiting_energy += waiting;
            }
            let debt = owed.residual_energy / input.energy;
            let (mut terms, size) =
                (rule.terms(owed.recent_energy.into(), debt), input.energy.sqrt());
            if rule.may_hold_back() {
                let along = overlaps::<V>(job.scratch, mask, size, owed.residual_energy.sqrt());
                terms = rule.hold_back(terms, codec.noise(), along, their_error / input.energy);
            }
            let columns = pay::<V>(job.scratch, mask, size, terms, ahead);
            let sizes = codec.compress::<V>((&mut job.scratch.work, ahead), (size, columns), bytes);
            let (error, sent_energy, staged) =
                book::<V>(&mut job, window, (codec, &sizes), (size, terms.memory), ahead);
            job.note_staged(&staged);
            job.sketch_sent::<V>(window);

            header::write_error((their_error + error) / sent_energy, bytes);
            let Outcome { measure, has_sent, .. } = &mut job.outcome;
            *has_sent = true;
            measure.input_energy += input.energy;
            measure.error_energy += error;
            measure.held_error += 2.0 * terms.holdback * their_error;
            measure.added_energy += sent_energy - input.energy;
        }
        job.finish()
    }
}

/// Makes the input the gradient plus the children's messages. Also gives the energy of their errors.
#[inline(always)]
fn add_up<V: Vector>(
    job: &mut Job<'_, '_>,
    window: Window,
    full: &Mask,
    ahead: &mut Ahead,
) -> (Input, f64) {
    let (mut known, mut error) = (Some(job.read_gradient::<V>(window)), 0.0);
    let Scratch { input, work, .. } = &mut *job.scratch;
    for child in job.children.iter_mut() {
        if let Some((codec, bytes)) = child.tile((job.run, &window), full) {
            let (input, shorts, ahead) = (&mut *input, &mut work.shorts, &mut *ahead);
            let energy = V::call(inlined!(move || {
                let sizes = codec.unpack::<V>(bytes, shorts);
                let add = inlined!(|row, values| {
                    let sums = sum(get::<V>(input, row), values);
                    set(input, row, sums);
                });
                codec.expand(&sizes, codec.mask.height(), (shorts, ahead), add)
            }));
            (known, error) = (None, error + header::read_error(bytes) * energy);
        }
    }
    if let Some(known) = known {
        return (known, error);
    }
    let mut survey = Survey::<V>::new();
    for row in 0..window.height {
        survey.add(get(input, row));
    }
    (survey.finish(&input[..ACROSS * window.height]), error)
}

/// The input's mask, unless that is `full`.
#[inline(always)]
fn zeros<V: Vector>(scratch: &Scratch, full: &Mask, input: Input) -> Option<Mask> {
    if !input.may_have_zeros {
        return None;
    }
    let mut rows = [0; SIDE];
    for row in 0..if input.energy == 0.0 { 0 } else { full.height() } {
        rows[row] = mask::live(get::<V>(&scratch.input, row));
    }
    if rows == full.rows { None } else { Some(Mask::new(rows)) }
}

/// The energy of `recent` where the input is live, and that of the residual where it is not.
#[inline(always)]
fn split<V: Vector>(scratch: &mut Scratch, mask: &Mask, height: usize) -> (f32, f64) {
    V::call(inlined!(move || {
        let (balances, tile) = (&scratch.balances, &mut scratch.work.tile);
        let (mut live, mut waiting) = (Total::<V>::new(), Total::<V>::new());
        for row in 0..height {
            live.add(only(balances.recent(row), mask.rows[row]));
            let waits = only(get::<V>(&balances.residual, row), !mask.rows[row]);
            waiting.add(waits);
            set(tile, row, waits);
        }
        (live.get(), waiting.energy_of(&tile[..ACROSS * height]))
    }))
}

/// The input and the residual have the norms `size` and `debt`.
#[inline(always)]
fn overlaps<V: Vector>(scratch: &Scratch, mask: &Mask, size: f64, debt: f64) -> Overlaps {
    if debt == 0.0 {
        return Overlaps::default();
    }
    V::call(inlined!(move || {
        let (per_size, per_debt) = (Factor::new(1.0 / size), Factor::new(1.0 / debt));
        let mut sums = [Total::<V>::new(); 3];
        for row in 0..mask.height() {
            let owed =
                per_debt.times(only(get::<V>(&scratch.balances.residual, row), mask.rows[row]));
            sums[0].add_products(owed, per_size.times(get(&scratch.input, row)));
            sums[1].add_products(owed, scratch.balances.recent(row));
            sums[2].add(owed);
        }
        let ([input, recent, itself], debt) =
            ([sums[0].get(), sums[1].get(), sums[2].get()], debt / size);
        // The squares of a live part that is far below the whole residual are lost to underflow.
        let itself = f64::from(itself.max(f32::MIN_POSITIVE * 4096.0)) * debt * debt;
        Overlaps { input: f64::from(input) * debt, recent: f64::from(recent) * debt, itself }
    }))
}

/// Leaves what is to be sent in the work's tile, in units of the input's `size`. Gives the energies
/// of its columns.
#[inline(always)]
fn pay<V: Vector>(
    scratch: &mut Scratch,
    mask: &Mask,
    size: f64,
    terms: Terms,
    ahead: &mut Ahead,
) -> Row<V> {
    let (of_input, of_residual) =
        (Factor::new((1.0 - terms.holdback) / size), Factor::new(terms.of_residual / size));
    V::call(inlined!(move || {
        let (Scratch { input, balances, work }, mut columns) = (scratch, [V::splat(0.0); ACROSS]);
        for row in 0..mask.height() {
            let own = of_input.times(get::<V>(input, row));
            let repaid =
                plus(own, of_residual.rest, of_residual.shift(get(&balances.residual, row)));
            let paid =
                only(plus(repaid, terms.of_recent as f32, balances.recent(row)), mask.rows[row]);
            unrolled!(|i| columns[i] = paid[i].mul_add(paid[i], columns[i]));
            set(&mut work.tile, row, paid);
            ahead.fetch_at(row);
        }
        columns
    }))
}

/// Stages both accounts with the error of the tile that was just compressed, and makes an owner's
/// input what was sent. Gives the energies of the error and of what was sent.
#[inline(always)]
fn book<V: Vector>(
    job: &mut Job<'_, '_>,
    window: Window,
    (codec, sizes): (TileCodec<'_>, &Sizes),
    (size, memory): (f64, f32),
    ahead: &mut Ahead,
) -> (f64, f64, Reading) {
    let (run, keeps_sent) = (job.run, job.sketches_sent());
    let (Scratch { input, balances, work }, mut staged) =
        (&mut *job.scratch, job.staged.reborrow());
    V::call(inlined!(move || {
        let (per_size, mut errors, mut totals) =
            (Factor::new(1.0 / size), Total::<V>::new(), Totals::new());
        let each = inlined!(|row: usize, sent: Row<V>| {
            let (mut error, live) = (get::<V>(input, row), codec.mask.rows[row]);
            unrolled!(|i| error[i] = error[i].sub(sent[i]));
            if keeps_sent {
                set(input, row, sent);
            }
            let (relative, old) = (per_size.times(error), balances.recent(row));
            errors.add(relative);
            let mut recent = plus(relative, memory, old);
            if live != u64::MAX {
                recent = sum(only(recent, live), only(old, !live));
            }
            let residual = sum(get(&balances.residual, row), error);
            staged.write((window, row), [residual, recent], balances, &mut totals);
        });
        let sent_energy = codec.expand(sizes, window.height, (&mut work.shorts, ahead), each);
        (f64::from(errors.get()) * size * size, sent_energy, totals.finish(run, window, balances))
    }))
}
