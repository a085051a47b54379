//! How late a heartbeat may be, judged by how late they have lately been.
//!
//! This is the idea of the phi-accrual detector (Hayashibara et al., 2004), without its normal
//! distribution. Scheduling delays have a heavy tail that a mean and a variance hide, so the timeout
//! is a multiple of the tail itself. It uses the second longest delay, so that one pause teaches
//! nothing, and two do. Delays that have stopped coming, like those of a job's start, soon count half.

use std::time::Duration;

/// Outlasts a heartbeat that is lost twice, and resent.
pub const LEAST_TIMEOUT: Duration = Duration::from_millis(250);
const MARGIN: u32 = 6;
/// A delay counts in full for one to two short epochs, and half for one to two long ones.
const SHORT_EPOCH: Duration = Duration::from_secs(5);
const LONG_EPOCH: Duration = Duration::from_secs(30);
/// A longer delay was a fault. Two of those must not make the ring wait out the third.
const LONGEST_JITTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct Jitter {
    recent: Delays,
    older: Delays,
}

impl Jitter {
    pub fn record(&mut self, delay: Duration, now: Duration) {
        if delay < LONGEST_JITTER {
            self.recent.record(delay, SHORT_EPOCH, now);
            self.older.record(delay, LONG_EPOCH, now);
        }
    }

    pub fn timeout(&self) -> Duration {
        let delay = self.recent.second_longest().max(self.older.second_longest() / 2);
        LEAST_TIMEOUT.max(MARGIN * delay)
    }
}

#[derive(Clone, Debug, Default)]
struct Delays {
    /// The two longest of this epoch and of the last, longest first.
    current: [Duration; 2],
    previous: [Duration; 2],
    epoch_began: Duration,
}

impl Delays {
    fn record(&mut self, delay: Duration, epoch: Duration, now: Duration) {
        if now >= self.epoch_began + epoch {
            (self.previous, self.epoch_began) = (std::mem::take(&mut self.current), now);
        }
        self.current = with_delay(self.current, delay);
    }

    fn second_longest(&self) -> Duration {
        self.previous.into_iter().fold(self.current, with_delay)[1]
    }
}

fn with_delay([longest, second]: [Duration; 2], delay: Duration) -> [Duration; 2] {
    [longest.max(delay), second.max(longest.min(delay))]
}
