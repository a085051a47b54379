//! How much of a link's silence is held against its peer.
//!
//! Behind a slow link a heartbeat waits in queues, and then for TCP to resend what went before it.
//! But there acknowledgements come late, whereas a paused worker's come at once, and across a
//! partition none come at all. So silence counts for less where round trips have been seen to be
//! long.

use std::time::Duration;

/// Silence counts in full up to this round trip. Beyond it, the default `heartbeat_timeout` lasts
/// for four: two attempts to resend, and the journey.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(750);
/// Keeps a bound on recovery, whatever the network does.
const MOST_STRETCH: f64 = 10.0;

#[derive(Default)]
pub struct Silence {
    pub lasted: Duration,
    /// The longest that is expected on the way to the peer.
    pub round_trip: Duration,
}

impl Silence {
    pub fn counted(&self) -> Duration {
        let stretch = self.round_trip.div_duration_f64(LONG_ROUND_TRIP);
        self.lasted.div_f64(stretch.clamp(1.0, MOST_STRETCH))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_round_trips_excuse_silence_and_never_all_of_it() {
        let counted_s = |round_trip_ms| {
            let round_trip = Duration::from_millis(round_trip_ms);
            Silence { lasted: Duration::from_secs(30), round_trip }.counted().as_secs()
        };
        assert_eq!([0, 750, 1_500, 600_000].map(counted_s), [30, 30, 15, 3]);
    }
}
