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
use crate::simd::{Vector, inlined, rarely, unrolled};
use crate::vectors::{Dot, Values, energy, power_of_two, prefetch_ahead, with_lines};

/// A holdback empties faster once it has this many times the energy that independent sums leave:
/// gradients have then fallen, or point one way.
const FULL: f64 = 2.5;
const FASTEST_RELEASE: f32 = 0.2;
/// No more error than this is made up for. A larger holdback would hide a fall from `spikes`.
const MOST_ERROR: f64 = 0.6;
/// Beyond this energy, a holdback might not fit in float32.
const HUGE_ENERGY: f64 = power_of_two(240);

/// Both are as long as the blocks' residual, and zero at first.
#[derive(Debug)]
pub struct Holdback<'a> {
    pub held: &'a [f32],
    /// To hold if the step commits. Left alone until the codec begins to hold back.
    pub staged: &'a mut [f32],
}

/// The rule at one result's width.
#[derive(Clone, Copy)]
pub struct Pacing {
    pub intake: f32,
    pub release: f32,
    /// An energy of the holdback, relative to the input's.
    pub full_above: f64,
}

impl Pacing {
    pub fn new(settings: &Settings, bits: u8) -> Self {
        let error = (f64::from(settings.shrink) * grid::noise(bits)).min(MOST_ERROR);
        let intake = 1.0 - (1.0 + error).sqrt().recip();
        let full_above = FULL * intake * intake / f64::from(2.0 * settings.release);
        Self { intake: intake as f32, release: settings.release, full_above }
    }

    /// The part of a sum's energy that its own step delivers.
    pub fn delivered_energy(self) -> f64 {
        f64::from(1.0 - self.intake).powi(2)
    }

    /// Stages the holdback. Gives what to send in place of the input, and the rest of the residual,
    /// each with its energy. The first's may be given as the input's, if it is less.
    /// For `share`, see [`Load::share`](crate::feedback::Load::share).
    #[inline(always)]
    pub fn apply<'a, V: Vector, const N: usize>(
        self,
        share: f32,
        input: Input<'_, N>,
        residual: &Values<N>,
        (holdback, staged): (&Values<N>, &mut Values<N>),
        [paced, rest]: &'a mut [Values<N>; 2],
    ) -> [(&'a Values<N>, f64); 2] {
        let carried = f64::from(share * share) * energy::<V, N>(holdback);
        let full = self.full_above * input.fresh_energy;
        // As a branch, this need not wait for the energies.
        let release = if carried < full {
            self.release
        } else {
            rarely();
            self.faster_release(carried, input.fresh_energy)
        };
        let intake = if input.energy < HUGE_ENERGY {
            self.intake
        } else {
            rarely();
            0.0
        };
        // Under half as much is released as is taken in, and that is far more than rounding moves.
        let released = f64::from(release).powi(2) * carried;
        let is_shrunk = intake > 1e-4 && 4.0 * released < f64::from(intake).powi(2) * input.energy;
        let (intake, release) = (V::splat(intake), V::splat(share * release));
        let mut rest_squares = Dot::new();
        with_lines(
            staged,
            inlined!(|staged| for pair in 0..N / 2 {
                // Two at a time, so that the two parts of a `Dot` stay in their registers.
                unrolled!(|odd in 0, 1| {
                    let i = 2 * pair + odd;
                    let (input, held) = (V::load(&input.values[i]), V::load(&holdback[i]));
                    let change = intake.mul_sub(input, release.mul(held));
                    let (sent, fed) = (input.sub(change), V::load(&residual[i]).sub(held));
                    // Last, or the loads would wait for it whenever the buffers are aligned alike.
                    held.add(change).stream(&mut staged[i]);
                    prefetch_ahead(holdback, i);
                    (paced[i], rest[i]) = (sent.to_array(), fed.to_array());
                    rest_squares.add_now(fed, fed);
                });
            }),
        );
        let paced_energy = if is_shrunk {
            input.energy
        } else {
            rarely();
            energy::<V, N>(paced)
        };
        [(paced, paced_energy), (rest, rest_squares.energy_of(rest))]
    }

    #[cold]
    fn faster_release(self, carried: f64, fresh_energy: f64) -> f32 {
        if fresh_energy == 0.0 {
            return 1.0;
        }
        let fullness = (carried / (self.full_above * fresh_energy)).max(1.0) as f32;
        // A release must not drown the input, from which `spikes` sizes a flush.
        let fastest = ((fresh_energy / carried).sqrt() as f32).min(FASTEST_RELEASE);
        (self.release * fullness * fullness).min(fastest).max(self.release)
    }
}

/// Stages the holdback of a block whose input is all zeros.
#[inline(always)]
pub fn wait<V: Vector, const N: usize>(held: &Values<N>, staged: &mut Values<N>) {
    with_lines(
        staged,
        inlined!(|staged| for i in 0..N {
            V::load(&held[i]).stream(&mut staged[i]);
            prefetch_ahead(held, i);
        }),
    );
}
