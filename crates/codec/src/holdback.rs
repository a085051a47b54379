//! Has the owner of a block deliver part of each sum slowly.
//!
//! An unbiased result has the sum's energy *and* the error's. Adam divides by the root of that, so
//! it takes shorter steps than in float32. The owner therefore shrinks its result back to the sum's
//! energy. What it keeps back must still arrive, but a delay of a few steps takes the damping out
//! of momentum. So that part of its residual, the *holdback*, leaves over some fifty steps, while
//! the noise in the rest is fed back as on any hop:
//!
//! ```text
//! change   = intake * input - release * holdback
//! message  = compress(input - change + feedback * (residual - holdback))
//! holdback = holdback + change
//! ```
//!
//! The holdback only labels part of the residual, so conservation does not depend on it. If it is
//! forgotten, as in a new ring, that part is fed back like the rest.

use crate::grid;
use crate::input::Input;
use crate::settings::Settings;
use crate::simd::Vector;
use crate::vectors::{Values, energy, power_of_two};

/// A holdback empties faster once it has this many times the energy that independent sums leave:
/// gradients have then fallen, or point one way.
const FULL: f64 = 2.5;
const FASTEST_RELEASE: f32 = 0.2;
/// No more error than this is made up for. A larger holdback would hide a fall from `spikes`.
const MOST_ERROR: f64 = 0.6;
/// Beyond this energy, a holdback might not fit in float32.
const HUGE_ENERGY: f64 = power_of_two(240);

/// Of the blocks of one `Encode`.
#[derive(Clone, Debug)]
pub struct Holdback {
    pub(crate) held: Vec<f32>,
    pub(crate) staged: Vec<f32>,
}

impl Holdback {
    /// An empty one, as long as the blocks' residual.
    pub fn new(values: usize) -> Self {
        Self { held: vec![0.0; values], staged: vec![0.0; values] }
    }

    /// Keeps what the latest `encode` staged.
    pub fn commit(&mut self) {
        std::mem::swap(&mut self.held, &mut self.staged);
    }
}

/// The rule at one result's width.
#[derive(Clone, Copy)]
pub struct Pacing {
    intake: f32,
    release: f32,
    /// An energy of the holdback, relative to the input's.
    full_above: f64,
}

impl Pacing {
    pub fn new(settings: &Settings, bits: u8) -> Self {
        let error = (f64::from(settings.shrink) * grid::noise(bits)).min(MOST_ERROR);
        let intake = 1.0 - (1.0 + error).sqrt().recip();
        let full_above = FULL * intake * intake / f64::from(2.0 * settings.release);
        Self { intake: intake as f32, release: settings.release, full_above }
    }

    /// Stages the holdback. Gives what to send in place of the input, and the rest of the residual,
    /// each with its energy. For `share`, see [`Load::share`](crate::feedback::Load::share).
    #[inline(always)]
    pub fn apply<'a, V: Vector, const N: usize>(
        self,
        share: f32,
        input: Input<'_, N>,
        residual: &Values<N>,
        (held, staged): (&Values<N>, &mut Values<N>),
        [paced, rest]: &'a mut [Values<N>; 2],
    ) -> [(&'a Values<N>, f64); 2] {
        let carried = f64::from(share * share) * energy::<V, N>(held);
        let release = if input.fresh_energy == 0.0 {
            1.0
        } else {
            let fullness = (carried / (self.full_above * input.fresh_energy)).max(1.0) as f32;
            // A release must not drown the input, from which `spikes` sizes a flush.
            let fastest = ((input.fresh_energy / carried).sqrt() as f32).min(FASTEST_RELEASE);
            (self.release * fullness * fullness).min(fastest).max(self.release)
        };
        let intake = V::splat(if input.energy < HUGE_ENERGY { self.intake } else { 0.0 });
        let release = V::splat(share * release);
        for i in 0..N {
            let (input, held) = (V::load(&input.values[i]), V::load(&held[i]));
            let change = intake.mul_sub(input, release.mul(held));
            staged[i] = held.add(change).to_array();
            paced[i] = input.sub(change).to_array();
            rest[i] = V::load(&residual[i]).sub(held).to_array();
        }
        [(paced, energy::<V, N>(paced)), (rest, energy::<V, N>(rest))]
    }
}
