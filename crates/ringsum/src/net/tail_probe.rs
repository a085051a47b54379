//! Makes TCP notice at once that the last packet of a burst was lost.
//!
//! A loss in mid-stream shows as soon as a later packet is acknowledged. The last packet has none
//! behind it, so TCP waits for twice its average round trip, which the queues of a busy step have
//! inflated. A ping behind it, once the worker has fallen quiet, takes only the present round trip.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use ringsum_protocol::Incarnation;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::link::Link;

/// Longer than an acknowledgement is delayed, so that a healthy, idle link is not probed.
const QUIET_FOR: Duration = Duration::from_millis(10);
const PROBES: usize = 2;

#[derive(Default)]
pub struct TailProbe {
    /// The links that have been sent on since the last look.
    recent: Mutex<HashMap<Incarnation, Arc<Link>>>,
    wake: Notify,
    is_enabled: AtomicBool,
}

impl TailProbe {
    pub fn enable(&self) {
        self.is_enabled.store(true, Relaxed);
    }

    pub fn is_enabled(&self) -> bool {
        self.is_enabled.load(Relaxed)
    }

    pub fn note_send(&self, link: &Arc<Link>) {
        if !self.is_enabled() {
            return;
        }
        let mut recent = self.recent.lock();
        if recent.is_empty() {
            self.wake.notify_one();
        }
        recent.entry(link.peer).or_insert_with(|| link.clone());
    }

    pub async fn run(&self) {
        loop {
            self.wake.notified().await;
            let (mut unconfirmed, mut probes_left) = (HashMap::new(), PROBES);
            while probes_left > 0 {
                let recent = std::mem::take(&mut *self.recent.lock());
                if recent.is_empty() {
                    unconfirmed.retain(|_, link: &mut Arc<Link>| link.meter.awaits_ack());
                    unconfirmed.values().for_each(|link| link.ping());
                    probes_left -= 1;
                } else {
                    unconfirmed.extend(recent);
                    probes_left = PROBES;
                }
                if unconfirmed.is_empty() {
                    break;
                }
                sleep(QUIET_FOR).await;
            }
        }
    }
}
