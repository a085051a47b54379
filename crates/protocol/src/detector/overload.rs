//! How overloaded this machine is, judged by how late its timers usually fire.
//!
//! Every remedy costs CPU time. If peers that only wait for a core were taken for silent, and
//! a slow view change called for more probes and writers, an overloaded ring would never step again.
//! So timeouts and paces stretch with the load. A few pauses, however long, stretch nothing.

use std::time::Duration;

/// Time stretches with the square of the usual delay in these. A scheduler serves an idle thread
/// first, so a member with many links waits far longer than those that judge it.
const UNIT: Duration = Duration::from_millis(15);
/// Keeps a bound on recovery.
const MOST_STRETCH: u8 = 32;
/// One delay counts as at most this multiple of the usual one, and a `UNIT`.
const MOST_SURPRISE: u32 = 3;
const RISES_WITHIN: u32 = 4;
const FALLS_WITHIN: u32 = 32;

/// A new member dials before it has measured its own load, or heard of any other.
const FIRST_DELAY_A_MEMBER: Duration = Duration::from_micros(50);

#[derive(Clone, Debug, Default)]
pub struct Overload {
    usual_delay: Duration,
    /// Until our first step.
    least_delay: Duration,
    /// The stretch that two of our watch group have. An idle machine must not judge busy ones.
    pub of_others: u8,
}

impl Overload {
    pub fn expect_from(&mut self, members: usize) {
        self.least_delay = FIRST_DELAY_A_MEMBER * members as u32;
    }

    pub fn record(&mut self, delay: Duration) {
        let usual = self.usual_delay;
        let delay = delay.min(UNIT + MOST_SURPRISE * usual.max(self.least_delay));
        let samples = if delay > usual { RISES_WITHIN } else { FALLS_WITHIN };
        self.usual_delay = (usual * (samples - 1) + delay) / samples;
    }

    pub fn stretch(&self) -> u32 {
        self.own_stretch().max(self.of_others.min(MOST_STRETCH)).into()
    }

    pub fn own_stretch(&self) -> u8 {
        match self.usual_delay.max(self.least_delay) {
            delay if delay <= UNIT => 1,
            delay => (delay.div_duration_f32(UNIT).powi(2) as u8).clamp(1, MOST_STRETCH),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stretch_after(delays_ms: &[u64]) -> u32 {
        let mut overload = Overload::default();
        delays_ms.iter().for_each(|&delay| overload.record(Duration::from_millis(delay)));
        overload.stretch()
    }

    #[test]
    fn only_delays_that_keep_coming_stretch_time_and_only_while_they_do() {
        assert_eq!(stretch_after(&[60_000; 2]), 1);
        assert_eq!(stretch_after(&[20; 100]), 1);
        assert!(stretch_after(&[300; 10]) >= 8);
        assert_eq!(stretch_after(&[[300; 60], [0; 60], [0; 60]].concat()), 1);
    }
}
