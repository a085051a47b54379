//! How late a heartbeat may be, judged by how late they have lately been.
//!
//! This is the idea of the phi-accrual detector (Hayashibara et al., 2004), without its normal
//! distribution. Scheduling delays have a heavy tail that a mean and a variance hide, so the timeout
//! is a multiple of the tail itself. It uses the second longest delay, so that one pause teaches
//! nothing, and two do.

use std::time::Duration;

/// Outlasts a heartbeat that is lost twice, and resent.
pub const LEAST_TIMEOUT: Duration = Duration::from_millis(250);
const MARGIN: u32 = 6;
/// A delay is remembered for one to two of these.
const EPOCH: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
pub struct Jitter {
    /// The two longest delays of this epoch and of the last, longest first.
    current: [Duration; 2],
    previous: [Duration; 2],
    epoch_began: Duration,
}

impl Jitter {
    pub fn record(&mut self, delay: Duration, now: Duration) {
        if now >= self.epoch_began + EPOCH {
            (self.previous, self.epoch_began) = (std::mem::take(&mut self.current), now);
        }
        self.current = with_delay(self.current, delay);
    }

    pub fn timeout(&self) -> Duration {
        let [_, second_longest] = self.previous.into_iter().fold(self.current, with_delay);
        LEAST_TIMEOUT.max(MARGIN * second_longest)
    }
}

fn with_delay([longest, second]: [Duration; 2], delay: Duration) -> [Duration; 2] {
    [longest.max(delay), second.max(longest.min(delay))]
}
