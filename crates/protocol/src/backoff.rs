//! How long a worker that keeps being evicted stays away. Each return may cost the ring a stall.

use std::time::Duration;

/// A worker that is evicted again within this time of its return waits longer each time.
const FLAPPING_WITHIN: Duration = Duration::from_secs(60);
const LONGEST: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Default)]
pub struct Backoff {
    member_since: Option<Duration>,
    evictions: u32,
    until: Duration,
}

impl Backoff {
    pub fn enter_ring(&mut self, is_member: bool, now: Duration) {
        if is_member {
            self.member_since.get_or_insert(now);
        } else if let Some(since) = self.member_since.take() {
            self.evictions = if now < since + FLAPPING_WITHIN { self.evictions + 1 } else { 1 };
            let wait = Duration::from_secs((1 << (self.evictions - 1).min(8)) - 1);
            self.until = now + wait.min(LONGEST);
        }
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= self.until
    }
}
