//! What a worker's driver would measure of its link. A slow one delays every chunk that crosses it.

use std::time::Duration;

use ringsum_protocol::{Consensus, Flow, Peer, Probe, Traffic};

use super::Process;
use crate::agenda::{Event, Input};
use crate::env::{Env, host_of};

const USUAL_RATE: f64 = 1e9;
const FLOW_BYTES: f32 = 1e6;
const PROBE: Duration = Duration::from_millis(900);

pub(super) fn traffic(consensus: &Consensus, env: &Env) -> (Traffic, Vec<Flow>) {
    let flow = |peer: &Peer| {
        let (from, to) = (consensus.rank()?, consensus.view().rank_of(peer.incarnation)?);
        let busy =
            env.scenario.latency + env.queueing(consensus.me().incarnation, peer.incarnation);
        Some(Flow { from, to, bytes: FLOW_BYTES, busy_s: busy.as_secs_f32() })
    };
    if env.scenario.sickness.links.is_empty() {
        return Default::default();
    }
    let flows = Vec::from_iter(consensus.neighbours().filter_map(flow));
    (Traffic::new(0, 0, flows.clone()), flows)
}

impl Process {
    /// `retest` is `None` for an inquiry. Some probes fail.
    pub(super) fn probe(&mut self, retest: Option<Probe>, env: &mut Env) {
        self.probes += 1;
        let rate =
            if env.has_slow_link(host_of(self.id())) { USUAL_RATE / 10.0 } else { USUAL_RATE };
        let usual_rate =
            (retest != Some(Probe::OurLink) && env.rng.percent(90)).then_some(USUAL_RATE);
        let rates = (env.rng.percent(90).then_some(rate), usual_rate);
        let probed = Input::Probed { rates, is_retest: retest.is_some() };
        env.agenda.after(PROBE, Event::Process(self.id(), probed));
    }
}
