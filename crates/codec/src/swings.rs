//! Gives a tensor more bits while its sums swing between two sizes, however slowly.
//!
//! [`widening`](crate::widening) sees falls from one step to the next, if they come often. It misses
//! tasks that take long turns, and batches that are sorted by length: their falls are rare or
//! gradual, and what is fed back hides much of each. So this compares levels, over many steps.
//!
//! Sums that have fallen far and then come back are expected to fall as far again. A lone spike or
//! a lasting fall does not come back, and so widens nothing. See journal/widening.md.

use crate::widening::MOST_BITS;

/// An energy's logarithm, in which a doubling is `DOUBLING`. Zero stands for unknown.
type Level = i32;

const DOUBLING: Level = 32;
/// A fall or a rise counts from 16-fold in energy.
const SWING: Level = 4 * DOUBLING;
/// A fall of no more than this in a step is none, since even the holdback drains faster.
const DRIFT: Level = 1;
/// A fall or a rise is remembered for so many steps.
const MEMORY: u8 = 250;
/// An extreme is no further from the latest level, so that it can be saved in 12 bits.
const FURTHEST: Level = 64 * DOUBLING - 1;

/// From the leading bits, which every processor has alike.
fn level(energy: f64) -> Level {
    (energy.to_bits() >> (f64::MANTISSA_DIGITS - 1 - DOUBLING.ilog2())) as Level
}

/// What all members know of the sizes between which one tensor's sums move.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Swings {
    latest: u16,
    /// The lowest level since a fall, or else the highest, less `latest`.
    extreme: i16,
    has_fallen: bool,
    steps_left: u8,
    extra_bits: u8,
}

impl Swings {
    pub const SAVED_LEN: usize = 5;

    /// Of the next step.
    pub fn extra_bits(self) -> u8 {
        self.extra_bits
    }

    /// Takes in a step whose average had this `energy`, and which had this `share` of the weight of
    /// those before it. A light step's average may be large, but leaves little error.
    pub fn follow(&mut self, energy: f64, share: f64) {
        let (before, now) = (Level::from(self.latest), level(energy));
        // A level counts once two steps in a row have reached it.
        let (above, below) = (before.min(level(energy * share * share)), before.max(now));
        let mut extreme = before + Level::from(self.extreme);
        if self.steps_left == 1 {
            (self.has_fallen, self.extra_bits, extreme) = (false, 0, above);
        }
        self.steps_left = self.steps_left.saturating_sub(1);

        let (kept, reached, swing) = match self.has_fallen {
            true => (extreme.min(below), above, above - extreme),
            false => ((extreme - DRIFT).max(above), below, extreme - below),
        };
        if swing >= SWING {
            self.turn(swing);
        }
        let extreme = if swing >= SWING { reached } else { kept };
        self.latest = now as u16;
        self.extreme = (extreme - now).clamp(-FURTHEST, FURTHEST) as i16;
    }

    /// For a job's early steps, in which many tensors' gradients fall and come back, but only once.
    pub fn narrow(&mut self) {
        self.extra_bits = 0;
    }

    fn turn(&mut self, swing: Level) {
        // Each bit makes up for two doublings. A high step then makes at most twice the error that
        // a low one would at the usual width.
        let needed = ((swing + DOUBLING) / (2 * DOUBLING)).min(Level::from(MOST_BITS) - 1) as u8;
        self.extra_bits = match (self.has_fallen, self.extra_bits) {
            (true, bits) => needed.max(bits),
            (false, 0) => 0,
            (false, bits) => needed.max(bits - 1),
        };
        (self.has_fallen, self.steps_left) = (!self.has_fallen, MEMORY);
    }

    pub fn to_bytes(self) -> [u8; Self::SAVED_LEN] {
        let packed =
            self.extreme << 4 | i16::from(self.has_fallen) << 3 | i16::from(self.extra_bits);
        let (latest, packed) = (self.latest.to_le_bytes(), packed.to_le_bytes());
        [latest[0], latest[1], packed[0], packed[1], self.steps_left]
    }

    /// Any bytes will do.
    pub fn from_bytes(bytes: [u8; Self::SAVED_LEN]) -> Self {
        let packed = i16::from_le_bytes([bytes[2], bytes[3]]);
        Self {
            latest: u16::from_le_bytes([bytes[0], bytes[1]]),
            extreme: packed >> 4,
            has_fallen: packed >> 3 & 1 == 1,
            steps_left: bytes[4],
            extra_bits: packed as u8 & 7,
        }
    }
}
