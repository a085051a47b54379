//! The one rule for sick members: go on without those whose absence gains more than their gradients
//! are worth. It is the same for a late trainer, a slow link and a frozen process.

use std::time::Duration;

/// Healthy members differ by this share of a round, or by a busy scheduler's jitter.
const NOISE_SHARE: f64 = 0.15;
const LEAST_NOISE: Duration = Duration::from_millis(200);
/// A member that is left out once misses so many rounds. However quick those are, a ring also gives
/// up the same sums in every run, which is priced as an absence of this length.
const ROUNDS_MISSED: u32 = 2;
const LEAST_ABSENCE: Duration = Duration::from_secs(6);
/// A script may be busy for seconds, but no healthy process stands still for this long.
const LONGEST_HEALTHY_PAUSE: Duration = Duration::from_millis(750);
/// By then TCP has measured the queue of a slow uplink, which excuses what silence is left.
const LONGEST_UNSEEN_QUEUE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default)]
pub struct Stakes {
    pub members: usize,
    /// Of a round that nobody holds up.
    pub period: Duration,
}

impl Stakes {
    /// How long the rest take to make as many gradients as the `absent` would in `time`.
    pub fn worth(self, absent: usize, time: Duration) -> Duration {
        time * absent as u32 / self.members.saturating_sub(absent).max(1) as u32
    }

    /// A delay that says nothing of anyone's health.
    pub fn noise(self) -> Duration {
        self.period.mul_f64(NOISE_SHARE).max(LEAST_NOISE)
    }

    /// Whether to go on without so many members, which add `delay` to every round.
    pub fn gains(self, absent: usize, delay: Duration) -> bool {
        delay > self.worth(absent, self.period).max(self.noise())
    }

    /// How long to wait for members whose delay is unknown: until the wait has cost as much as their
    /// absence would. That loses at most twice what foresight would.
    pub fn patience(self, absent: usize) -> Duration {
        self.worth(absent, (ROUNDS_MISSED * self.period).max(LEAST_ABSENCE)).max(self.noise())
    }

    /// The same for a member whose whole process has gone silent.
    pub fn patience_with_silence(self) -> Duration {
        self.worth(1, LEAST_ABSENCE).min(LONGEST_HEALTHY_PAUSE).max(self.worth(1, self.period))
    }

    /// The same for a whole rack of so many `members`, as when its uplink has a sudden queue.
    pub fn patience_with_rack(self, members: usize) -> Duration {
        self.worth(members, LEAST_ABSENCE).min(LONGEST_UNSEEN_QUEUE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_are_left_out_just_when_the_ring_then_makes_more_gradients_a_second() {
        for members in [2, 3, 8, 48, 1000] {
            let stakes = Stakes { members, period: Duration::from_secs(2) };
            for (absent, delay_ms) in
                (1..members).flat_map(|it| [301, 1201, 6001].map(|ms| (it, ms)))
            {
                let is_better = (members - absent) * (2000 + delay_ms) > members * 2000;
                assert_eq!(stakes.gains(absent, Duration::from_millis(delay_ms as u64)), is_better);
            }
        }
    }

    #[test]
    fn no_ring_is_so_large_that_noise_costs_a_member_its_place() {
        let stakes = Stakes { members: 4096, period: Duration::from_secs(2) };
        assert!(!stakes.gains(1, Duration::from_millis(299)));
        assert_eq!(stakes.patience(1), stakes.noise());
    }
}
