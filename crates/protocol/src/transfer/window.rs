//! How many chunks a joiner asks for at once.
//!
//! More than its link can take only wait in the switch's queue, and so does every request of the
//! joiner that it relays to. So the window is what has come in the last short while.

use std::collections::VecDeque;
use std::time::Duration;

/// This bounds a joiner's extra memory.
pub const WIDEST: usize = 16;
const NARROWEST: usize = 4;
/// Longer than a round trip between two sites.
const QUEUE_TIME: Duration = Duration::from_millis(120);

/// When the latest chunks came, the last of them first.
#[derive(Default)]
pub struct Window(VecDeque<Duration>);

impl Window {
    pub fn note_chunk(&mut self, now: Duration) {
        self.0.truncate(WIDEST - 1);
        self.0.push_front(now);
    }

    pub fn of_donors(&self, now: Duration) -> usize {
        self.0.partition_point(|&at| now < at + QUEUE_TIME).max(NARROWEST)
    }

    /// A request to a relay also waits in the relay's queue, and until the relay has that chunk.
    pub fn of_a_relay(&self, now: Duration) -> usize {
        (2 * self.of_donors(now)).min(WIDEST)
    }
}
