//! How long a worker that keeps being evicted stays away. Each return may cost the ring a stall.

use std::time::Duration;

/// A worker that is evicted again within this time of its return waits longer each time.
const FLAPPING_WITHIN: Duration = Duration::from_secs(60);
const LONGEST_WAIT: Duration = Duration::from_secs(15);
/// Each pause starts the wait again, but a worker is not kept from its share of the data for ever.
const LONGEST_ABSENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, Default)]
pub struct Backoff {
    member_since: Option<Duration>,
    evictions: u32,
    evicted: Duration,
    paused: Duration,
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

    pub fn is_over(&self, now: Duration) -> bool {
        let wait = Duration::from_secs((1 << self.evictions.saturating_sub(1).min(8)) - 1);
        now >= self.evicted.max(self.paused) + wait.min(LONGEST_WAIT)
            || now >= self.evicted + LONGEST_ABSENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_pauses_every_two_seconds_is_in_the_ring_for_few_of_its_pauses() {
        let (mut backoff, mut is_member, mut stalls) = (Backoff::default(), true, Vec::new());
        for second in 0..240 {
            let now = Duration::from_secs(second);
            if second % 2 == 0 {
                backoff.note_pause(now);
                stalls.extend(std::mem::take(&mut is_member).then_some(second));
            } else {
                is_member = backoff.is_over(now);
            }
            backoff.enter_ring(is_member, now);
        }
        assert_eq!(stalls, [0, 2, 4, 6, 128]);
    }
}
