//! What a worker does to each compressed tile: it adds up, pays, compresses, and books the error.

use crate::accounts::Balances;
use crate::energy::{Factor, Squares, energy};
use crate::header;
use crate::job::{Job, Outcome, Scratch, add_to};
use crate::mask::{self, Mask};
use crate::memory::{Ahead, Row, get, only, set};
use crate::message::Writer;
use crate::rule::{Rule, Terms};
use crate::simd::{Kernel, Vector, inlined, unrolled};
use crate::tile::TileCodec;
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
            let (input_energy, their_error) = add_up::<V>(&mut job, window, &full, ahead);
            if !input_energy.is_finite() {
                return None;
            }
            let with_zeros = zeros::<V>(job.scratch, &full, input_energy);
            let mask = with_zeros.as_ref().unwrap_or(&full);
            let Some((codec, bytes)) = writer.tile((job.run, &window), mask, &full) else {
                job.wait::<V>(window);
                continue;
            };

            let mut owed = job.read_accounts::<V>(window);
            if !(owed.residual_energy + f64::from(owed.recent_energy)).is_finite() {
                return None;
            }
            // Where the input is zero both accounts wait. That part of the residual still counts
            // towards its energy, or it would grow without bound.
            if with_zeros.is_some() {
                let waiting;
                (owed.recent_energy, waiting) = split::<V>(job.scratch, mask, window.height);
                job.outcome.measure.waiting_energy += waiting;
            }
            let debt = owed.residual_energy / input_energy;
            let (mut terms, size) =
                (rule.terms(owed.recent_energy.into(), debt), input_energy.sqrt());
            if rule.may_hold_back() {
                let holds = overlap::<V>(job.scratch, mask, size, owed.residual_energy.sqrt());
                terms = rule.hold_back(terms, codec.noise(), holds, their_error / input_energy);
            }
            pay::<V>(job.scratch, mask, size, terms, rule.memory);
            codec.compress::<V, _>(&mut job.scratch.work, size, bytes, ahead);
            let (error, sent_energy) = book::<V>(job.scratch, (codec, bytes), size, ahead);
            job.stage_accounts::<V>(window);
            job.sketch_sent::<V>(window);

            header::write_error((their_error + error) / sent_energy, bytes);
            let Outcome { measure, has_sent, .. } = &mut job.outcome;
            *has_sent = true;
            measure.input_energy += input_energy;
            measure.error_energy += error;
            measure.held_error += 2.0 * terms.holdback * their_error;
            measure.added_energy += sent_energy - input_energy;
        }
        job.finish()
    }
}

/// Makes the input the gradient plus the children's messages. Gives its energy, and that of their errors.
#[inline(always)]
fn add_up<V: Vector>(
    job: &mut Job<'_, '_>,
    window: Window,
    full: &Mask,
    ahead: &mut Ahead<3>,
) -> (f64, f64) {
    let (mut known_energy, mut error) = (Some(job.read_gradient::<V>(window)), 0.0);
    let Scratch { input, work, .. } = &mut *job.scratch;
    for child in job.children.iter_mut() {
        if let Some((codec, bytes)) = child.tile((job.run, &window), full) {
            codec.unpack::<V>(bytes, work);
            let energy = V::call(inlined!(|| {
                let add = inlined!(|row, values| add_to::<V>(input, row, values));
                codec.expand(bytes, codec.mask.height(), (work, ahead), add)
            }));
            (known_energy, error) = (None, error + header::read_error(bytes) * energy);
        }
    }
    match known_energy {
        Some(energy) => (energy, error),
        None => (energy::<V>(&input[..ACROSS * window.height]), error),
    }
}

/// The input's mask, unless that is `full`.
#[inline(always)]
fn zeros<V: Vector>(scratch: &Scratch, full: &Mask, input_energy: f64) -> Option<Mask> {
    if input_energy == 0.0 {
        return Some(Mask::EMPTY);
    }
    let mut rows = [0; SIDE];
    for row in 0..full.height() {
        rows[row] = mask::live(get::<V>(&scratch.input, row));
    }
    (rows != full.rows).then(|| Mask::new(rows))
}

/// The energy of `recent` where the input is live, and that of the residual where it is not.
#[inline(always)]
fn split<V: Vector>(scratch: &mut Scratch, mask: &Mask, height: usize) -> (f32, f64) {
    V::call(inlined!(move || {
        let (Balances { residual, recent }, tile) = (&scratch.balances, &mut scratch.work.tile);
        let mut live = Squares::<V>::new();
        for row in 0..height {
            live.add(only(get(recent, row), mask.rows[row]));
            set(tile, row, only(get::<V>(residual, row), !mask.rows[row]));
        }
        (live.total(), energy::<V>(&tile[..ACROSS * height]))
    }))
}

/// How many times the residual holds the input, beyond what chance gives. The two have these norms.
#[inline(always)]
fn overlap<V: Vector>(scratch: &Scratch, mask: &Mask, size: f64, debt: f64) -> f64 {
    if debt == 0.0 {
        return 0.0;
    }
    let (per_size, per_debt) = (Factor::new(1.0 / size), Factor::new(1.0 / debt));
    let mut products = Squares::<V>::new();
    for row in 0..mask.height() {
        let input = per_size.times(get::<V>(&scratch.input, row));
        let residual = per_debt.times(get::<V>(&scratch.balances.residual, row));
        unrolled!(|i| products.0[i] = input[i].mul_add(residual[i], products.0[i]));
    }
    let chance = (3.0 / (mask.count as f64).sqrt()).min(0.5);
    (f64::from(products.total()) - chance) * debt / size
}

/// Leaves what is to be sent in the work's tile, in units of the input's `size`. Also has `recent`
/// forget a little, where the input is live.
#[inline(always)]
fn pay<V: Vector>(scratch: &mut Scratch, mask: &Mask, size: f64, terms: Terms, memory: f32) {
    let (per_size, of_residual) = (Factor::new(1.0 / size), Factor::new(terms.of_residual / size));
    let (of_recent, holdback) = (terms.of_recent as f32, terms.holdback as f32);
    let released =
        if terms.release > 0.0 { (terms.release / terms.of_residual) as f32 } else { 0.0 };
    V::call(inlined!(move || {
        let Scratch { input, balances: Balances { residual, recent }, work } = scratch;
        for row in 0..mask.height() {
            let (input, old) = (per_size.times(get::<V>(input, row)), get::<V>(recent, row));
            let repaid = of_residual.times(only(get(residual, row), mask.rows[row]));
            let live = only(old, mask.rows[row]);
            set(&mut work.tile, row, plus(plus(repaid, 1.0 - holdback, input), of_recent, live));
            let kept = plus(plus(old, memory - 1.0, live), -holdback, input);
            set(recent, row, plus(kept, released, repaid));
        }
    }));
}

/// Adds the error of a tile's `bytes` to both accounts, and makes the input what was sent. Gives
/// the energies of the two.
#[inline(always)]
fn book<V: Vector>(
    Scratch { input, balances, work }: &mut Scratch,
    (codec, bytes): (TileCodec<'_>, &[u8]),
    size: f64,
    ahead: &mut Ahead<3>,
) -> (f64, f64) {
    V::call(inlined!(move || {
        let (per_size, mut errors) = (Factor::new(1.0 / size), Squares::<V>::new());
        let each = inlined!(|row: usize, sent| {
            let error = plus(get::<V>(input, row), -1.0, sent);
            set(input, row, sent);
            add_to(&mut balances.residual, row, error);
            add_to(&mut balances.recent, row, per_size.times(error));
            errors.add(per_size.times(error));
        });
        let sent_energy = codec.expand(bytes, codec.mask.height(), (work, ahead), each);
        (f64::from(errors.total()) * size * size, sent_energy)
    }))
}

/// `a + factor * b`
#[inline(always)]
fn plus<V: Vector>(mut a: Row<V>, factor: f32, b: Row<V>) -> Row<V> {
    unrolled!(|i| a[i] = b[i].mul_add(V::splat(factor), a[i]));
    a
}
