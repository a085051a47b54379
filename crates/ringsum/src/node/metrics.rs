//! A member's side of the status: its share of each round's figures, and the ring's for recent
//! steps.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ringsum_protocol::{
    Consensus, Extent, Flow, Look, Peer, Purpose, Record, Summary, Traffic, View,
};

use super::{Node, State};
use crate::net::Links;
use crate::report::error_of_step;
use crate::status::{FlowStatus, Metrics, Sample};

const STEPS_KEPT: usize = 32;
/// A step or a flow with fewer bytes than this takes the time of its hops, and says nothing of
/// links.
const METERED_BYTES: u64 = 16 << 10;
/// A round can tell of only one flow, which has two ends. So a flow counts this much for each end
/// that it shares with the last one told of. An end that keeps coming up even so is behind the slow
/// link.
const SHARED_END_WEIGHT: f32 = 0.85;
const LATEST_FLOW_WEIGHT: f32 = 0.25;

#[derive(Default)]
pub struct RecentSteps {
    recent: VecDeque<Kept>,
    /// Of a step, or of a round that evaluates or saves.
    last_commit: Duration,
    /// The rounds since then. They were to train, and summed no gradient.
    empty_rounds: u64,
    last_bottleneck: Option<Flow>,
    /// Our own, as moving averages, by the ranks of that view.
    flows: Vec<Flow>,
    flows_view: Option<Arc<View>>,
    /// The bytes sent for the ring, and as background traffic, that earlier votes have told of.
    bytes_told: [u64; 2],
    /// Since we joined: the steps that each worker was skipped in, and what stragglers have cost.
    skips: BTreeMap<String, u64>,
    stragglers_s: f64,
}

/// Names are looked up only if someone asks.
struct Kept {
    step: u64,
    period: Duration,
    /// By rank, so the skipped are among them.
    members: Arc<Vec<String>>,
    skipped: Vec<String>,
    stragglers_s: f32,
    summary: Summary,
    sum_energy: f64,
    extent: Extent,
}

impl RecentSteps {
    pub fn note(&mut self, record: Record, now: Duration) {
        let Record {
            model_step: step,
            names: members,
            late,
            gradients,
            sum_energy,
            extent,
            summary,
            purpose,
            ..
        } = record;
        let skipped = Vec::from_iter(late.iter().map(|&rank| members[rank].clone()));
        for name in &skipped {
            *self.skips.entry(name.clone()).or_default() += 1;
        }
        if gradients == 0 && purpose == Purpose::Training {
            self.empty_rounds += 1;
            return;
        }
        self.empty_rounds = 0;
        let period = now - std::mem::replace(&mut self.last_commit, now);
        let Some(summary) = summary.filter(|_| gradients > 0) else {
            return;
        };
        self.last_bottleneck = summary.bottleneck().or(self.last_bottleneck);
        if self.recent.len() == STEPS_KEPT {
            self.recent.pop_front();
        }
        let mean_wait_s = summary.total_wait_s / gradients as f32;
        // With nobody late, all would have waited as long as the last to hand in usually does.
        let usual_s = skipped.first().and_then(|_| self.usual_exposed_s());
        let least_s = summary.shortest_wait_s.min(usual_s.unwrap_or(f32::INFINITY));
        let stragglers_s = (mean_wait_s - least_s).max(0.0);
        self.stragglers_s += f64::from(stragglers_s);
        self.recent.push_back(Kept {
            step,
            period,
            members,
            skipped,
            stragglers_s,
            summary,
            sum_energy,
            extent,
        });
    }

    fn note_flow(&mut self, view: &Arc<View>, flow: Flow) {
        if self.flows_view.replace(view.clone()).is_none_or(|last| last.ring != view.ring) {
            self.flows.clear();
        }
        let Some(usual) = self.flows.iter_mut().find(|usual| usual.to == flow.to) else {
            return self.flows.push(flow);
        };
        usual.bytes += LATEST_FLOW_WEIGHT * (flow.bytes - usual.bytes);
        usual.busy_s += LATEST_FLOW_WEIGHT * (flow.busy_s - usual.busy_s);
    }

    fn flows(&self) -> Vec<FlowStatus> {
        let Some(view) = &self.flows_view else { return Vec::new() };
        let named = self.flows.iter().map(|&Flow { from, to, bytes, busy_s }| {
            let [sender, receiver] = [from, to].map(|rank| view.name(rank).to_owned());
            FlowStatus { sender, receiver, bytes, busy_s }
        });
        named.collect()
    }

    fn usual_exposed_s(&self) -> Option<f32> {
        let mut exposed =
            Vec::from_iter(self.recent.iter().map(|kept| kept.summary.shortest_wait_s));
        exposed.sort_by(f32::total_cmp);
        exposed.get(exposed.len() / 4).copied()
    }
}

impl Kept {
    fn sample(&self) -> Sample {
        let Self { summary, members, .. } = self;
        let name = |rank: usize| members.get(rank).cloned().unwrap_or_default();
        let float32_ring_bytes = 2 * (members.len() - 1) * size_of::<f32>() * self.extent.values;
        Sample {
            step: self.step,
            period_s: self.period.as_secs_f32(),
            exposed_s: summary.shortest_wait_s,
            compression: float32_ring_bytes as f32 / summary.traffic.sent_bytes as f32,
            error: error_of_step(summary, self.sum_energy, self.extent.values),
            residual: summary.residual_energy / self.sum_energy,
            last_in: name(summary.last_in),
            late_s: summary.longest_wait_s - summary.shortest_wait_s,
            skipped: self.skipped.clone(),
            stragglers_s: self.stragglers_s,
            bottleneck: summary.bottleneck().map(|flow| (name(flow.from), name(flow.to))),
            unevenness: summary.traffic.unevenness(),
            split: summary.work.split(summary.shortest_wait_s),
            batch_s: summary.work.mean_told().batch_s,
        }
    }
}

/// The ends of a flow between racks are those racks, and those of any other are machines.
fn shared_ends(view: &View, earlier: Flow, later: [&Peer; 2]) -> i32 {
    let [Some(from), Some(to)] = [earlier.from, earlier.to].map(|rank| view.members.get(rank))
    else {
        return 0;
    };
    let is_shared = |end: &Peer| match from.worker.rack == to.worker.rack {
        true => later.iter().any(|other| other.address.ip() == end.address.ip()),
        false => later.iter().any(|other| other.rack == end.rack),
    };
    i32::from(is_shared(&from.worker)) + i32::from(is_shared(&to.worker))
}

impl Node {
    /// What we have sent since our last vote.
    pub(super) fn traffic(
        &self,
        consensus: &Consensus,
        links: &Links<Self>,
        recent_steps: &mut RecentSteps,
    ) -> (Traffic, Vec<Flow>) {
        let totals =
            [&self.bytes_sent, &self.background_bytes_sent].map(|count| count.load(Relaxed));
        let told = std::mem::replace(&mut recent_steps.bytes_told, totals);
        let (sent_bytes, background_bytes) = (totals[0] - told[0], totals[1] - told[1]);
        let Some(from) = consensus.rank().filter(|_| sent_bytes >= METERED_BYTES) else {
            return (Traffic::new(sent_bytes, background_bytes, []), Vec::new());
        };
        let readings = links.readings().filter(|(_, sent)| sent.bytes >= METERED_BYTES);
        let (view, last) = (consensus.view(), recent_steps.last_bottleneck);
        let mut own = Vec::new();
        let flows = readings.filter_map(|(peer, sent)| {
            let (to, busy_s) = (view.rank_of(peer)?, sent.busy_us as f32 / 1e6);
            let flow = Flow { from, to, bytes: sent.bytes as f32, busy_s };
            recent_steps.note_flow(view, flow);
            let ends = [self.me(), &view.members[to].worker];
            let shared = last.map_or(0, |last| shared_ends(view, last, ends));
            let busy_s = SHARED_END_WEIGHT.powi(shared) * busy_s;
            // Beside the flows inside a machine, any that leaves it would stand out.
            let leaves_machine = ends[0].address.ip() != ends[1].address.ip();
            own.extend(leaves_machine.then_some(flow));
            leaves_machine.then_some(Flow { busy_s, ..flow })
        });
        (Traffic::new(sent_bytes, background_bytes, flows), own)
    }

    /// Tells the worker the same of the round under way.
    pub(super) fn note_flows(&self, State { worker, links, .. }: &mut State) {
        worker.note_flows(Look {
            at: self.now(),
            flows: links.peek(worker.consensus().view()),
            background_bytes: self.background_bytes_sent.load(Relaxed),
            received_bytes: self.all_bytes_received(),
        });
    }

    pub(super) fn all_bytes_received(&self) -> u64 {
        self.bytes_received.load(Relaxed) + self.rpc.bytes_received.load(Relaxed)
    }

    pub(super) fn metrics(&self, state: &State, now: Duration) -> Metrics {
        let (worker, recent_steps) = (state.worker.consensus(), &state.recent_steps);
        let position = worker.position().max(worker.view().start);
        let schedule = state.worker.routing().map_or(self.config.schedule, |r| r.schedule);
        let owned = |names: Vec<&str>| names.into_iter().map(str::to_owned).collect();
        let (numbering, view) = (state.worker.numbering(), worker.view());
        let ends = view.absent.iter().map(|absentee| absentee.ended.step);
        let named = ends.chain(view.write_offs.iter().map(|lost| lost.step));
        Metrics {
            step: numbering.of(position.step),
            model_steps: named.map(|step| (step, numbering.of_start(step))).collect(),
            refusals: position.round - position.step,
            seconds_since_commit: (now - recent_steps.last_commit).as_secs_f32(),
            empty_rounds: recent_steps.empty_rounds,
            schedule: schedule.to_string(),
            bits: self.config.codec.bits,
            changing: worker.is_stopped(),
            blocked: worker.blocked().map(ToString::to_string),
            awaited: owned(worker.awaited()),
            awaited_in_collective: owned(state.worker.awaited_in_collective()),
            silent: owned(worker.silent()),
            skips: recent_steps.skips.clone(),
            repeats_work: self.config.repeats_work,
            stragglers_s: recent_steps.stragglers_s,
            figures: self.config.desk.iter().flat_map(|it| it.figures.lock().clone()).collect(),
            recent: recent_steps.recent.iter().map(Kept::sample).collect(),
            flows: recent_steps.flows(),
        }
    }
}
