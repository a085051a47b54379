//! How long a worker that keeps being evicted stays away. Each return may cost the ring a stall.

use std::time::Duration;

/// A worker that is evicted again within this time of its return waits longer each time.
const FLAPPING_WITHIN: Duration = Duration::from_secs(60);
/// About what it costs a ring to lose a member. One that relapses stays out until its gradients are
/// worth that, which is long in a large ring.
const STALL: Duration = Duration::from_millis(300);
const LONGEST_WAIT: Duration = Duration::from_secs(15);
/// Each pause or outage starts the wait again, but a worker is not kept from its share of the data for ever.
const LONGEST_ABSENCE: Duration = Duration::from_secs(60);
/// An evicted worker hears from the ring ten times a second, unless its network has failed again.
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct Backoff {
    member_since: Option<Duration>,
    evictions: u32,
    evicted: Duration,
    paused: Duration,
    heard_ring: Duration,
}

impl Backoff {
    pub fn enter_ring(&mut self, is_member: bool, now: Duration) {
        if is_member {
            self.member_since.get_or_insert(now);
        } else if let Some(since) = self.member_since.take() {
            self.evictions = if now < since + FLAPPING_WITHIN { self.evictions + 1 } else { 1 };
            self.evicted = now;
        }
    }

    /// This process has just stood still, which would have stalled the ring had we been in it.
    pub fn note_pause(&mut self, now: Duration) {
        self.paused = now;
    }

    pub fn hear_ring(&mut self, now: Duration) {
        if now >= std::mem::replace(&mut self.heard_ring, now) + OUT_OF_TOUCH_AFTER {
            self.note_pause(now);
        }
    }

    pub fn is_over(&self, members: usize, now: Duration) -> bool {
        let wait = Duration::from_secs((1 << self.evictions.saturating_sub(1).min(8)) - 1);
        let wait = wait.max(STALL * members as u32 * u32::from(self.evictions > 1));
        now >= self.evicted.max(self.paused) + wait.min(LONGEST_WAIT)
            || now >= self.evicted + LONGEST_ABSENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a worker that fails at every third one stalls its ring.
    fn stalls(
        fail: impl Fn(&mut Backoff, Duration),
        run: impl Fn(&mut Backoff, Duration),
    ) -> Vec<u64> {
        let (mut backoff, mut is_member, mut stalls) = (Backoff::default(), true, Vec::new());
        backoff.enter_ring(true, Duration::ZERO);
        for tenth in 0..1_200 {
            let now = Duration::from_millis(100 * tenth);
            if now.as_secs().is_multiple_of(3) {
                fail(&mut backoff, now);
                stalls.extend(std::mem::take(&mut is_member).then_some(now.as_secs()));
            } else {
                run(&mut backoff, now);
                is_member |= backoff.is_over(3, now);
            }
            backoff.enter_ring(is_member, now);
        }
        stalls
    }

    #[test]
    fn a_flapping_worker_stalls_the_ring_three_times_and_then_once_a_minute() {
        assert_eq!(stalls(Backoff::note_pause, |_, _| {}), [0, 3, 6, 69], "its process");
        assert_eq!(stalls(|_, _| {}, Backoff::hear_ring), [0, 3, 6, 69], "its network");
    }
}
