//! Decides which tensors the next step flushes, from the results that all members have seen.
//!
//! A spike leaves residuals of its own size. At 2 bits a step can deliver only three quarters of
//! their energy, so the error of one spike would swamp up to 20 steps. A *flush* is one step in
//! which a tensor travels at 8 or 32 bits, and every member feeds back all of its residual.
//!
//! No member can see the others' residuals, but each step adds to them in proportion to its sum.
//! So all members keep the same estimate of them, and flush when that is far above the gradient.
//! A flush waits for a step in which its tensor has a gradient.
//!
//! A flush conserves, so its error is as large as the spike's was. An optimizer is better off
//! without that. Under `stale_above`, residuals that far above the sums are *stale*: they wait for
//! a gradient of their own size, and are written off if none comes. See journal/after-a-fall.md.

use crate::compressed::DROWNED_ABOVE;
use crate::feedback::{Feedback, Load};
use crate::grid;
use crate::header::Content;
use crate::recent::Recent;
use crate::settings::{PLAIN_BITS, Settings};
use crate::sparse::Marks;
use crate::state::{StateError, take};

/// The width of a flush, unless that would leave too much behind.
pub const CHEAP_FLUSH_BITS: u8 = 8;
/// The part of its size that a residual loses when all of it is fed back, with an input of zero.
const DRAINED_WHEN_IDLE: f64 = 0.5;
/// All members' residuals have about this many times the energy of their sum's own quantization error.
const ERRORS_IN_A_STEP: f64 = 3.0;
/// How fast the usual energy may rise. Slowly, so that a spike of a few steps is not usual.
const USUAL_RISE: f64 = 2.0;
/// How fast it may fall in steps that lack some member, whose gradient may be the largest. That is
/// as fast as residuals fall at the least feedback, so such a fall never calls for a flush.
const PARTIAL_FALL: f64 = 0.85;
/// After a rise that lasts, a flush has about as much energy. After one that ends, this much less.
const VISIBLE_FALL: f64 = 1.4;
/// Gradients make at least this share of a drowned block's energy, by the limit on its feedback.
const LEAST_FRESH_SHARE: f64 = 1.0 / 128.0;
/// A widened tensor's sums fall again and again, and a flush would make a noisy step of each fall. So
/// its residuals may have this many times the energy, at which their least feedback still does less harm.
const WIDENED_FLUSH_ABOVE: f64 = 100.0;
/// Stale residuals wait for so many steps, since a loss may have a large term in every 16th.
const MOST_STALE_STEPS: u8 = 32;
/// The least fraction of a residual with this many times its input's energy has 8 times its norm.
const MOST_BACKLOG: f64 = 1e4;
/// Of one with this many times, it has about the input's norm.
const MOST_WIDENED_BACKLOG: f64 = 256.0;
/// Marks the saved byte as a count of stale steps, where it is otherwise the width of a flush.
const SAVED_AS_STALE: u8 = 128;

/// A sum of energies, good to one part in 256, that does not depend on the order of its terms.
/// Each term goes to an integer total with those of like exponent.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
struct EnergySum([u64; 32]);

impl EnergySum {
    const LEAST_EXPONENT: u64 = 1023 - 512;
    const FRACTION_BITS: u64 = 8;

    #[inline(always)]
    fn add(&mut self, energy: f64) {
        let leading = energy.to_bits() >> (52 - Self::FRACTION_BITS);
        let Some(exponent) = (leading >> Self::FRACTION_BITS).checked_sub(Self::LEAST_EXPONENT)
        else {
            return;
        };
        let exponent = exponent.min(32 * 32 - 1);
        let significand = leading % (1 << Self::FRACTION_BITS) + (1 << Self::FRACTION_BITS);
        let total = &mut self.0[exponent as usize / 32];
        *total = total.saturating_add(significand << (exponent % 32));
    }

    fn absorb(&mut self, other: &Self) {
        for (total, other) in self.0.iter_mut().zip(other.0) {
            *total = total.saturating_add(other);
        }
    }

    fn total(&self) -> f64 {
        let unit = |index: u64| {
            f64::from_bits((Self::LEAST_EXPONENT + 32 * index - Self::FRACTION_BITS) << 52)
        };
        (0..).zip(self.0).map(|(index, total)| total as f64 * unit(index)).sum()
    }
}

/// The energy of a tensor's sums in one step, by what the blocks held.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Energies {
    fresh: EnergySum,
    drowned: EnergySum,
    has_idle: bool,
    /// Of the largest block.
    pub peak: f64,
    /// The same of the outliers, which have no part in the other energies.
    pub outlier_peak: f64,
    pub outliers: usize,
    /// The values that were quantized, with their padding.
    pub quantized: usize,
    pub marks: Marks,
}

impl Energies {
    pub fn marked(marks: Marks) -> Self {
        Self { marks, ..Self::default() }
    }

    #[inline(always)]
    pub fn add(&mut self, content: Content, energy: f64) {
        self.peak = self.peak.max(energy);
        match content {
            Content::Fresh => self.fresh.add(energy),
            Content::Drowned => self.drowned.add(energy),
            Content::Idle => self.has_idle = true,
        }
    }

    /// Without what is known to be old error.
    fn of_gradients(&self) -> f64 {
        self.fresh.total() + self.drowned.total() / DROWNED_ABOVE
    }

    pub fn absorb(&mut self, other: &Self) {
        self.fresh.absorb(&other.fresh);
        self.drowned.absorb(&other.drowned);
        self.has_idle |= other.has_idle;
        self.peak = self.peak.max(other.peak);
        self.outliers += other.outliers;
        self.quantized += other.quantized;
        self.outlier_peak = self.outlier_peak.max(other.outlier_peak);
        self.marks.is_absent |= other.marks.is_absent;
        self.marks.is_discarded |= other.marks.is_discarded;
        self.marks.is_unjudged |= other.marks.is_unjudged;
        self.marks.backlog = self.marks.backlog.max(other.marks.backlog);
        self.marks.request = self.marks.request.max(other.marks.request);
    }
}

/// What all members have seen of one tensor in a committed step.
pub struct Seen {
    pub energies: Energies,
    pub flush_bits: Option<u8>,
    pub sent_bits: u8,
    /// The tensor had no gradient other than zeros, so its residuals have waited.
    pub has_waited: bool,
    pub load: Load,
    /// Some member added no gradient.
    pub is_partial: bool,
    /// See [`Recent::is_sparse`](crate::recent::Recent::is_sparse).
    pub is_sparse: bool,
    /// See [`Recent::is_widened`](crate::recent::Recent::is_widened).
    pub is_widened: bool,
}

impl Seen {
    /// The same `energy` once the sum has been divided by its weight.
    pub fn of_average(&self, energy: f64) -> f64 {
        energy / square(self.load.weight.into())
    }

    /// Of the average, unless it has none or is a flush, whose old error may hide its size.
    pub fn ordinary_energy(&self) -> Option<f64> {
        let energy = self.of_average(self.energies.of_gradients());
        (self.flush_bits.is_none() && energy.is_normal()).then_some(energy)
    }
}

/// What all members know of one tensor's residuals.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SpikeWatch {
    /// The energy of all residuals, as that of the sum whose quantization error would equal it.
    residual: f64,
    /// The energy of the latest average that was not a flush. Zero until there is one.
    latest: f64,
    /// Follows `latest` down at once, and up slowly.
    usual: f64,
    /// Set if the next step is a flush.
    flush_bits: Option<u8>,
    /// The sums in a row beside which the residuals have been stale. If any, no flush is due.
    stale_steps: u8,
}

impl SpikeWatch {
    pub fn flush_bits(&self) -> Option<u8> {
        self.flush_bits
    }

    /// The energy of the latest sum over that of the one just `seen`, as their errors would compare.
    pub fn fall(&self, Seen { energies, flush_bits, load, .. }: &Seen) -> f64 {
        let energy = energies.of_gradients();
        // Residuals have no weight once all tensors have been flushed at 32 bits, as after a rise.
        let weight = least_known(load.residual_weight.into(), load.weight.into());
        let fall = self.latest * square(weight) / energy;
        match flush_bits {
            _ if energy == 0.0 => 1.0,
            None => fall,
            // The error of a rise hides how far its flush has fallen. It is taken to be all the way.
            Some(_) if self.flush_bits.is_some() && fall > VISIBLE_FALL && self.usual > 0.0 => {
                USUAL_RISE * self.latest / self.usual
            }
            Some(_) => 1.0,
        }
    }

    /// Whether the next step drops the residuals. They `cannot_wait` if it would deliver them all.
    pub fn is_written_off(&self, cannot_wait: bool) -> bool {
        self.stale_steps >= if cannot_wait { 1 } else { MOST_STALE_STEPS }
    }

    /// The most energy that a block's share of its residual may have, relative to its input's.
    pub fn backlog_limit(&self, is_flush: bool, recent: &Recent, settings: &Settings) -> f64 {
        let is_cleared_later = settings.flush_above.is_finite() || settings.writes_off();
        match is_flush {
            _ if settings.feedback_is_fixed() => f64::INFINITY,
            // Enough for what gradients of the input's own size have left.
            _ if self.stale_steps > 0 => 4.0,
            true => 4.0 * flushed_energy(settings, recent.is_sparse()),
            // A gradient of their size is likely to come.
            false if recent.is_widened() && is_cleared_later => {
                square(settings.stale_above.into()).min(MOST_WIDENED_BACKLOG)
            }
            false if is_cleared_later => MOST_BACKLOG,
            false => f64::INFINITY,
        }
    }

    /// Takes in a committed step of a tensor whose usual width is `bits`.
    pub fn follow(&mut self, seen: &Seen, bits: u8, settings: &Settings) {
        if bits == PLAIN_BITS || settings.feedback_is_fixed() {
            return *self = Self::default();
        }
        let Seen {
            energies, flush_bits, sent_bits, has_waited, load, is_partial, is_sparse, ..
        } = *seen;
        if energies.marks.is_discarded {
            (self.residual, self.flush_bits, self.stale_steps) = (0.0, None, 0);
        }
        if has_waited {
            return;
        }
        let (fresh, drowned) = (energies.fresh.total(), energies.drowned.total());
        let cheap_share = grid::noise(CHEAP_FLUSH_BITS) / grid::noise(bits);
        // The gradient's energy. A rise is measured from before it, and a fall from after it.
        let mut gradient = self.latest;
        let before = self.residual;
        self.flush_bits = None;
        let share = load.share();
        match flush_bits {
            Some(PLAIN_BITS) => return (self.residual, self.stale_steps) = (0.0, 0),
            Some(_) => self.residual = cheap_share * (fresh + drowned),
            None if load.weight == 0.0 => return,
            None if fresh + drowned == 0.0 => {
                let drained = if energies.has_idle { DRAINED_WHEN_IDLE } else { 0.0 };
                return self.residual *= square(1.0 - drained * f64::from(share));
            }
            None => {
                let noise = grid::noise(sent_bits) / grid::noise(bits);
                let fed = Feedback::new(settings, noise).fraction(share, fresh, self.residual);
                let left = square(1.0 - f64::from(fed)) * self.residual;
                self.residual = left + noise * (fresh + drowned);
                let is_partial = is_partial || energies.outlier_peak > 0.0;
                let least = if is_partial { PARTIAL_FALL * self.usual } else { 0.0 };
                let fresh = (fresh / square(load.weight.into())).max(least);
                gradient = least_known(self.latest, fresh);
                (self.latest, self.usual) = (fresh, least_known(USUAL_RISE * self.usual, fresh));
            }
        }

        let weight = f64::from(load.residual_weight_after(settings));
        let error_share = (ERRORS_IN_A_STEP * grid::noise(bits)).min(1.0);
        let backlog = energies.marks.backlog.energy();
        if settings.writes_off() && load.weight > 0.0 {
            if flush_bits.is_some() {
                gradient = (fresh + drowned) / square(load.weight.into());
            } else if self.stale_steps > 0 {
                gradient = self.latest;
            }
            let residual = self.residual.max(before);
            let most = square(settings.stale_above.into());
            // Once a flush has left a backlog, another would leave it too.
            let is_stuck = self.stale_steps > 0 || flush_bits.is_some() && !is_sparse;
            let most_backlog = if is_stuck { most.sqrt() } else { most };
            if backlog > most_backlog * energies.peak
                || error_share * residual > most * square(weight) * gradient
            {
                self.residual = residual.max(backlog / error_share);
                return self.stale_steps = (self.stale_steps + 1).min(MOST_STALE_STEPS);
            }
        }
        self.stale_steps = 0;

        // With few bits, what is fed back makes up much of a sum, and so hides much of a fall.
        let limit = square(f64::from(settings.flush_above) * weight) * (1.0 - grid::noise(bits));
        // A residual that came with a returning worker is not in the estimate.
        let is_drowned = drowned > fresh && limit.is_finite();
        let is_due = match seen.is_widened {
            true => self.residual > WIDENED_FLUSH_ABOVE * limit * gradient,
            false => is_drowned || self.residual > limit * gradient,
        };
        // A backlog would have drowned the sum, if its least feedback outweighs every block.
        if !settings.writes_off()
            && square(Feedback::least_fraction(settings)) * backlog > energies.peak
        {
            self.flush_bits = Some(PLAIN_BITS);
        } else if is_due {
            let flushed = error_share * self.residual;
            // What drowned the gradient may be only the least part of such a residual.
            let unseen = drowned / square(Feedback::least_fraction(settings) * f64::from(share));
            let least = self.usual.max(LEAST_FRESH_SHARE * drowned);
            let is_cheap = cheap_share * flushed.max(unseen) < limit / 2.0 * least;
            // At 32 bits there would be no limit on a backlog.
            let is_cheap = is_cheap || settings.writes_off();
            self.flush_bits = Some(if is_cheap { CHEAP_FLUSH_BITS } else { PLAIN_BITS });
        }
    }

    /// From now on sums will have this part of the energy that they had, which is no fall.
    pub fn rescale(&mut self, part: f64) {
        for energy in [&mut self.residual, &mut self.latest, &mut self.usual] {
            *energy *= part;
        }
    }

    pub fn write(&self, write: &mut impl FnMut(&[u8])) {
        write(bytemuck::bytes_of(&[self.residual, self.latest, self.usual]));
        let stale = (self.stale_steps > 0).then_some(SAVED_AS_STALE + self.stale_steps);
        write(&[self.flush_bits.or(stale).unwrap_or(0)]);
    }

    /// `bytes` must be long enough.
    pub fn read(bytes: &mut &[u8]) -> Result<Self, StateError> {
        let energies @ [residual, latest, usual]: [f64; 3] = take(bytes);
        let next: u8 = take(bytes);
        let stale_steps = next.saturating_sub(SAVED_AS_STALE);
        let flush_bits = Some(next).filter(|&bits| bits != 0 && stale_steps == 0);
        let is_possible = energies.iter().all(|energy| (0.0..f64::INFINITY).contains(energy))
            && matches!(flush_bits, None | Some(CHEAP_FLUSH_BITS | PLAIN_BITS))
            && stale_steps <= MOST_STALE_STEPS;
        let watch = Self { residual, latest, usual, flush_bits, stale_steps };
        is_possible.then_some(watch).ok_or(StateError::Damaged)
    }
}

/// How far past its limit a backlog must be for its message to say so. Where that calls for a flush,
/// a widened tensor's lower limit must not bring the flush sooner.
pub fn reported_backlog(is_flush: bool, recent: &Recent, settings: &Settings) -> f64 {
    let is_lowered = recent.is_widened() && !is_flush && !settings.writes_off();
    if is_lowered { MOST_BACKLOG / MOST_WIDENED_BACKLOG } else { 1.0 }
}

/// A flush takes residuals of about this many times a sum's energy. A sparse tensor's are far smaller
/// as a rule, and would come back over many steps, row by row.
fn flushed_energy(settings: &Settings, is_sparse: bool) -> f64 {
    square(f64::from(settings.stale_above) / if is_sparse { 16.0 } else { 1.0 })
}

fn square(value: f64) -> f64 {
    value * value
}

/// The lesser, unless `earlier` is zero, which stands for unknown.
fn least_known(earlier: f64, now: f64) -> f64 {
    if earlier == 0.0 { now } else { earlier.min(now) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn energies_of_any_size_add_up_alike_in_any_order() {
        for size in [1e-100, 1.0, 1e80] {
            let terms = Vec::from_iter((1..2000).map(|i| size * f64::from(i).powi(4)));
            let (mut forwards, mut backwards) = (EnergySum::default(), EnergySum::default());
            terms.iter().for_each(|&term| forwards.add(term));
            terms.iter().rev().for_each(|&term| backwards.add(term));
            assert_eq!(forwards.total(), backwards.total());
            assert!((forwards.total() / terms.iter().sum::<f64>() - 1.0).abs() < 1.0 / 256.0);
        }
    }
}
