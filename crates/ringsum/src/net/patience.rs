//! How long a connection may take to open, or a small question to be answered.
//!
//! That takes several round trips, and a flush can fill a slow link's queues with seconds of data.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::timeout;

/// A dial takes four, and a lost packet costs more.
const ROUND_TRIPS: u32 = 8;
/// Keeps a bound on recovery, as in the failure detector.
const MOST_STRETCH: u32 = 10;
/// Queues empty while a ring changes, and fill again when the next repeats the step.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

/// Its clones share what it is told.
#[derive(Clone)]
pub struct Patience {
    least: Duration,
    overload: Arc<AtomicU32>,
    longest_round_trip: Arc<Mutex<Option<(Duration, Instant)>>>,
}

impl Patience {
    pub fn new(least: Duration) -> Self {
        Self { least, overload: Arc::new(1.into()), longest_round_trip: Arc::default() }
    }

    /// Of an open link.
    pub fn note_round_trip(&self, round_trip: Duration) {
        let mut longest = self.longest_round_trip.lock();
        if longest.is_none_or(|(it, at)| round_trip >= it || at.elapsed() >= REMEMBERED_FOR) {
            *longest = Some((round_trip, Instant::now()));
        }
    }

    /// See [`Consensus::stretch`](ringsum_protocol::Consensus::stretch).
    pub fn note_overload(&self, stretch: u32) {
        self.overload.store(stretch, Relaxed);
    }

    pub fn get(&self) -> Duration {
        let recent = self.longest_round_trip.lock().filter(|(_, at)| at.elapsed() < REMEMBERED_FOR);
        let needed = recent.map_or(Duration::ZERO, |(round_trip, _)| ROUND_TRIPS * round_trip);
        needed
            .clamp(self.least, MOST_STRETCH * self.least)
            .max(self.least * self.overload.load(Relaxed))
    }

    /// `None` once patience has run out. It may grow meanwhile.
    pub async fn wait_for<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, mut waited) = (std::pin::pin!(work), Duration::ZERO);
        while let Some(left) = self.get().checked_sub(waited).filter(|left| !left.is_zero()) {
            if let Ok(done) = timeout(left, &mut work).await {
                return Some(done);
            }
            waited += left;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_dial_is_given_longer_when_queues_fill_meanwhile_but_not_for_ever() {
        let second = Duration::from_secs(1);
        let patience = Patience::new(3 * second);
        assert_eq!(patience.wait_for(sleep(4 * second)).await, None);
        let dial = async {
            sleep(2 * second).await;
            patience.note_round_trip(2 * second);
            sleep(8 * second).await;
        };
        assert_eq!(patience.wait_for(dial).await, Some(()));
        patience.note_round_trip(60 * second);
        assert_eq!(patience.get(), 30 * second);
    }
}
