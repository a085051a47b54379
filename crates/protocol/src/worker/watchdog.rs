//! Notices work that was given to a thread, and has not come back.
//!
//! Such a worker still answers every ping, and has handed in, so no other timeout covers it.

use std::time::Duration;

/// A longer gap between two ticks was a pause of the whole process, in which no work could end.
const LONGEST_TICK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Watchdog {
    out: usize,
    /// Since any came back.
    waited: Duration,
}

impl Watchdog {
    pub fn note_begun(&mut self) {
        self.out += 1;
    }

    pub fn note_done(&mut self) {
        (self.out, self.waited) = (self.out.saturating_sub(1), Duration::ZERO);
    }

    /// Such work holds the backend. To wait for that would stop the worker, and this watch with it.
    pub fn has_work_out(&self) -> bool {
        self.out > 0
    }

    /// Returns for how long work has been out with none coming back.
    pub fn tick(&mut self, since_last: Duration) -> Duration {
        if self.out > 0 {
            self.waited += since_last.min(LONGEST_TICK);
        }
        self.waited
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_time_in_which_work_is_out_and_the_process_runs_counts() {
        let (mut watchdog, second) = (Watchdog::default(), Duration::from_secs(1));
        assert_eq!(watchdog.tick(second), Duration::ZERO);
        (0..2).for_each(|_| watchdog.note_begun());
        assert_eq!([second, 3600 * second].map(|gap| watchdog.tick(gap)), [second, 2 * second]);
        watchdog.note_done();
        assert_eq!(watchdog.tick(second), second);
    }
}
