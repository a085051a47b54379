//! Gives a tensor more bits for as long as its usual width would hurt training.
//!
//! A step's error is in proportion to its own size, and comes back in the next few steps. If those
//! are far smaller, as with length buckets or two tasks, it drowns them, and clipping or a second
//! optimizer then gives that noise the weight of a gradient. Conservation forbids dropping the
//! error, so the large steps must make less of it.
//!
//! Two things count against a width, and all members see both in the results:
//!
//! - *Falls* in the energy of the sum, from one step to the next.
//! - A measured error that is too high for any other reason, such as gradients that cancel. Members
//!   learn of that from the votes, and *ask* for bits in their next messages.
//!
//! Each adds to a pressure that leaks away, so that one spike widens nothing.
//! For falls that are rare or gradual, see [`swings`](crate::swings). See journal/widening.md.

use crate::grid;
use crate::state::{StateError, take};

/// No compressed tensor is wider.
pub const MOST_BITS: u8 = 8;
/// The votes add up the errors of so many tensors in each step, in turn.
pub const MEASURED_TENSORS: usize = 8;

/// Each bit divides an error's energy by about this.
const GAIN_OF_A_BIT: f64 = 4.0;
/// After a fall in energy of this much, a step gets as much old error as it makes itself.
const HARMLESS_FALL: f64 = 4.0;
/// Steps add their falls to the pressure, and take this off. Steady ones fall by about 1.
const LEAK: u16 = 3;
/// No fall counts for more, so it takes one in every 64 steps to outrun the leak.
const LARGEST_FALL: f64 = 128.0;
/// A request counts this much for each step since its tensor's last turn to be measured.
const PRESSURE_OF_ASKING: u16 = 8;
/// Beyond one request's worth, this pressure widens a tensor. It narrows again at none.
const WIDEN_AT: u16 = 300;
/// It gives up a bit that none of so many steps has needed.
const CALM_STEPS: u8 = 100;

/// A sum's squared error is too high above this many times its last quantization's. Gaussian
/// gradients on 256 workers have about 6.
const MOST_QUANTIZATIONS: f64 = 16.0;
/// At no width is it too high below this many times the true sum's energy.
const HARMLESS_ERROR: f64 = 2.0;

/// The extra bits to ask for, if a step at `bits` had this squared error over its true sum's energy.
pub fn bits_to_ask(error: f64, bits: u8, usual_bits: u8) -> u8 {
    let usual_noise = grid::noise(usual_bits);
    let most = (MOST_QUANTIZATIONS * usual_noise).max(HARMLESS_ERROR);
    let excess = error * usual_noise / grid::noise(bits) / most;
    if excess > 1.0 { bits_to_divide(2.0 * excess) } else { 0 }
}

/// The fewest that divide an error's energy by `factor`.
fn bits_to_divide(factor: f64) -> u8 {
    let gains = std::iter::successors(Some(1.0), |gain| Some(gain * GAIN_OF_A_BIT));
    gains.take(usize::from(MOST_BITS) - 1).take_while(|&gain| gain < factor).count() as u8
}

/// What all members know of whether one tensor's width will do.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Widening {
    pressure: u16,
    /// The most extra bits that a recent step has needed, and the steps since one did.
    needed: u8,
    calm_steps: u8,
    is_wide: bool,
    has_just_fallen: bool,
}

impl Widening {
    /// Of the next step.
    pub fn extra_bits(self) -> u8 {
        if self.is_wide { self.needed } else { 0 }
    }

    /// Takes in a step of a job of so many `tensors`. The sum before it had `fall` times its energy,
    /// and some member `asked` for so many extra bits.
    pub fn follow(&mut self, fall: f64, asked: u8, tensors: usize) {
        let needed = bits_to_divide(fall / HARMLESS_FALL).max(asked);
        self.calm_steps = self.calm_steps.saturating_add(1);
        if needed >= self.needed {
            // So that a lone spike does not take a tensor that is already wide to 8 bits.
            (self.needed, self.calm_steps) = (needed.min(self.needed + 2), 0);
        } else if self.calm_steps >= CALM_STEPS {
            (self.needed, self.calm_steps) = (self.needed - 1, 0);
        }

        // A spike that dies away over several steps is one fall.
        let goes_on = std::mem::replace(&mut self.has_just_fallen, fall > HARMLESS_FALL);
        let fall = if goes_on { fall.min(1.0) } else { fall.min(LARGEST_FALL) };
        let request = PRESSURE_OF_ASKING * tensors.div_ceil(MEASURED_TENSORS).min(2000) as u16;
        let added = fall.round() as u16 + if asked > 0 { request } else { 0 };
        let limit = WIDEN_AT + request;
        self.pressure = self.pressure.saturating_add(added).saturating_sub(LEAK).min(2 * limit);
        self.is_wide = self.pressure > if self.is_wide { 0 } else { limit };
    }

    /// For recurring steps so large that they were outliers, and are quantized from now on.
    pub fn widen_fully(&mut self) {
        let pressure = self.pressure.max(WIDEN_AT);
        *self = Self { pressure, needed: MOST_BITS - 1, calm_steps: 0, is_wide: true, ..*self };
    }

    pub fn write(self, write: &mut impl FnMut(&[u8])) {
        let flags = u8::from(self.is_wide) << 3 | u8::from(self.has_just_fallen) << 4;
        write(&self.pressure.to_le_bytes());
        write(&[self.needed | flags, self.calm_steps]);
    }

    /// `bytes` must be long enough. Zeros are a tensor that has needed nothing.
    pub fn read(bytes: &mut &[u8]) -> Result<Self, StateError> {
        let (pressure, [packed, calm_steps]): (_, [u8; 2]) = (take(bytes), take(bytes));
        let [is_wide, has_just_fallen] = [3, 4].map(|bit| packed >> bit & 1 == 1);
        let widening = Self { pressure, needed: packed & 7, calm_steps, is_wide, has_just_fallen };
        (packed >> 5 == 0).then_some(widening).ok_or(StateError::Damaged)
    }
}
