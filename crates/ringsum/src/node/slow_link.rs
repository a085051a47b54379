//! Makes the probes that [`ringsum_protocol::SlowLink`] asks for, and logs what it concludes.

use std::time::Duration;

use ringsum_protocol::{Flow, Probe};
use tokio::time::sleep;

use super::{Node, State};
use crate::log::Level;

const TICK_EVERY: Duration = Duration::from_millis(500);

impl Node {
    pub(super) fn note_bottleneck(&self, state: &mut State, bottleneck: Option<Flow>) {
        if state.slow_link.note_round(&state.worker, bottleneck, self.now()) {
            self.spawn(|node| async move { _ = node.inquire().await });
        }
    }

    /// Lasts until the link is found healthy.
    async fn inquire(&self) -> Option<()> {
        let (rate, usual_rate) = tokio::join!(self.probe(), self.usual_rate());
        let rates = self.update(|state, now| {
            // Another inquiry may have got there first.
            let link = Some(&mut state.slow_link).filter(|link| !link.is_slow())?;
            Some((compare(rate?, link.measured(rate?, usual_rate, now)?), link.is_slow()))
        });
        match rates? {
            (rates, true) => self.say(Level::Warning, format!("this worker is slow: {rates}")),
            (rates, false) => {
                self.say(Level::Info, format!("a flow of this worker held a step up, but {rates}"));
                return None;
            }
        }
        loop {
            let (is_slow, probe) = self.update(|state, now| {
                let (link, is_awaited) = (&state.slow_link, state.catch_up.trouble().is_some());
                (link.is_slow(), link.tick(&mut state.worker, is_awaited, now))
            });
            match probe {
                _ if !is_slow => return None,
                Some(probe) => _ = self.retest(probe).await,
                None => {}
            }
            sleep(TICK_EVERY).await;
        }
    }

    async fn retest(&self, probe: Probe) -> Option<()> {
        let rate = self.probe().await?;
        let usual_rate = if probe == Probe::BothLinks { self.usual_rate().await } else { None };
        let link = &mut self.state.lock().slow_link;
        let rates = compare(rate, link.measured(rate, usual_rate, self.now())?);
        (!link.is_slow()).then(|| self.say(Level::Info, format!("healthy again: {rates}")))
    }
}

fn compare(rate: f64, usual_rate: f64) -> String {
    let (rate, usual_rate) = (rate / 1e6, usual_rate / 1e6);
    format!("its link carries {rate:.1} Mbit/s, where another member's carries {usual_rate:.1}")
}
