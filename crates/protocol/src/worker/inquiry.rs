//! Has the probes made that [`SlowLink`] asks for, and logs what it concludes.

use std::time::Duration;

use super::output::{Level, Outbox, Output};
use crate::consensus::Consensus;
use crate::slow_link::SlowLink;

const TICK_EVERY: Duration = Duration::from_millis(500);

/// Our link's rate and another member's, in bits a second, as far as they could be measured.
pub type Rates = (Option<f64>, Option<f64>);

#[derive(Default)]
pub(super) struct Inquiry {
    pub link: SlowLink,
    /// Set while the link is slow and not being tested, and once after.
    pub deadline: Option<Duration>,
}

impl Inquiry {
    pub fn inquired(&mut self, rates: Rates, outbox: &mut Outbox, now: Duration) {
        // Another inquiry may have got there first.
        let Some(rates) = (!self.link.is_slow()).then(|| self.measured(rates, now)).flatten()
        else {
            return;
        };
        if self.link.is_slow() {
            self.deadline = Some(now);
            outbox.say(Level::Warning, format!("this worker is slow: {rates}"));
        } else {
            outbox.say(Level::Info, format!("a flow of this worker held a step up, but {rates}"));
        }
    }

    pub fn retested(&mut self, rates: Rates, outbox: &mut Outbox, now: Duration) {
        self.deadline = Some(now + TICK_EVERY);
        if let Some(rates) = self.measured(rates, now).filter(|_| !self.link.is_slow()) {
            outbox.say(Level::Info, format!("healthy again: {rates}"));
        }
    }

    fn measured(&mut self, (rate, usual_rate): Rates, now: Duration) -> Option<String> {
        let (rate, usual) = (rate? / 1e6, self.link.measured(rate?, usual_rate, now)? / 1e6);
        Some(format!(
            "its link carries {rate:.1} Mbit/s, where another member's carries {usual:.1}"
        ))
    }

    /// `is_awaited` is as for [`SlowLink::tick`].
    pub fn advance(
        &mut self,
        consensus: &mut Consensus,
        is_awaited: impl FnOnce() -> bool,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        if self.deadline.take_if(|at| *at <= now).is_some() {
            let probe = match consensus.lockstep_patience() {
                Some(patience) => self.link.tick_in_lockstep(consensus, patience, now),
                None => self.link.tick(consensus, is_awaited(), now),
            };
            match probe {
                _ if !self.link.is_slow() => {}
                Some(probe) => outbox.push(Output::Retest(probe)),
                None => self.deadline = Some(now + TICK_EVERY),
            }
        }
    }
}
