//! Has the probes made that [`SlowLink`] asks for, and logs what it concludes.

use std::time::Duration;

use super::output::{Level, Outbox, Output};
use crate::commit_tree::Summary;
use crate::consensus::Consensus;
use crate::crawl::{Crawl, Look};
use crate::message::Body;
use crate::slow_link::{Probe, SlowLink};
use crate::traffic::Flow;

const TICK_EVERY: Duration = Duration::from_millis(500);
const LONGEST_HOLD: Duration = Duration::from_secs(3);
/// What opening connections, or other traffic of ours, can add to a round.
const OPENING: Duration = Duration::from_secs(1);

/// Our link's rate and another member's, in bits a second, as far as they could be measured.
pub type Rates = (Option<f64>, Option<f64>);

#[derive(Default)]
pub(super) struct Inquiry {
    pub link: SlowLink,
    /// Set while the link is slow and not being tested, and once after.
    pub deadline: Option<Duration>,
    /// What we sent in the attempt that we last voted in.
    flows: Vec<Flow>,
    /// We also sent much besides, as a partner in a probe does.
    was_disturbed: bool,
    /// When our first attempt since then began.
    pub sending_since: Option<Duration>,
    pub crawl: Crawl,
    /// A retest that waits for the ring to commit this round, after which links are idlest.
    held: Option<(Probe, u64)>,
}

impl Inquiry {
    /// Judges a round that is under way.
    pub fn note_flows(&mut self, consensus: &mut Consensus, look: Look, outbox: &mut Outbox) {
        let now = look.at;
        if self.link.is_fatal || consensus.rank().is_none() || !may_judge(consensus) {
            return;
        }
        for (receiver, symptom) in self.crawl.look(look) {
            consensus.send(receiver, Body::Crawls { round: consensus.position().round, symptom });
        }
        if self.link.is_slow() {
            return;
        }
        let least = self.link.surely_slow_below();
        if self.crawl.early_rate().is_some_and(|rate| rate < least) {
            consensus.ask_after_store(now);
            self.inquired((self.crawl.full_rate(), None), outbox, now);
        }
        if self.crawl.lossy_rate().is_some_and(|rate| rate < least) && self.link.note_losses(now) {
            consensus.ask_after_store(now);
            outbox.push(Output::Inquire);
        }
    }

    pub fn note_vote(&mut self, flows: Vec<Flow>, was_disturbed: bool, now: Duration) {
        if let Some(since) = self.sending_since.take() {
            self.link
                .note_carried(flows.iter().map(|flow| flow.bytes).sum(), now.saturating_sub(since));
        }
        (self.flows, self.was_disturbed, self.crawl) = (flows, was_disturbed, Crawl::default());
    }

    /// Tells both ends of each flow of ours that has held up `round`, which has just committed.
    pub fn note_round(
        &mut self,
        consensus: &mut Consensus,
        round: u64,
        summary: &Summary,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        let (view, mut stakes) = (consensus.view().clone(), consensus.stakes());
        // A ring's first round also waits for its connections to open.
        let mut least =
            if round == view.start.round || self.was_disturbed { OPENING } else { Duration::ZERO };
        // For a slow member that must stay, any delay shows that a retest would be wasted.
        if self.link.is_slow() {
            (stakes.period, least) = Default::default();
        }
        let bytes = self.flows.iter().map(|flow| flow.bytes).sum();
        let least_rate = summary.traffic.least_rate(bytes, stakes.period);
        let mut delays = Vec::new();
        for flow in self.flows.drain(..).filter(|_| round >= view.start.round) {
            let delay = summary.traffic.delay(flow, summary.shortest_wait_s, stakes);
            delays.push(delay.filter(|&delay| delay >= least));
            if is_rackmate(consensus, flow.to) {
                self.link
                    .note_rackmate(round, delays.last().copied().flatten().unwrap_or_default());
            }
            if let Some(&Some(delay)) = delays.last() {
                consensus.send(flow.to, Body::HeldUp { round, delay });
            }
        }
        self.crawl.heard.clear();
        if !may_judge(consensus) {
            delays.clear();
        }
        if self.link.note_sent(round, delays, least_rate, now) {
            consensus.ask_after_store(now);
            outbox.push(Output::Inquire);
        }
    }

    pub fn hear_held_up(
        &mut self,
        consensus: &mut Consensus,
        sender: usize,
        round: u64,
        delay: Duration,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        if self.was_disturbed && delay < OPENING {
            return;
        }
        if is_rackmate(consensus, sender) {
            self.link.note_rackmate(round, delay);
        }
        if self.link.note_received(round, sender, delay, now) {
            consensus.ask_after_store(now);
            outbox.push(Output::Inquire);
        }
    }

    pub fn inquired(&mut self, rates: Rates, outbox: &mut Outbox, now: Duration) {
        self.link.compared(rates.1, now);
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
        let is_compared = usual_rate.is_some() || !self.link.is_slow();
        let other =
            if is_compared { "another member's carries" } else { "the ring needs at least" };
        Some(format!("its link carries {rate:.1} Mbit/s, where {other} {usual:.1}"))
    }

    /// `is_awaited` is as for [`SlowLink::tick`]. `round` is the one that the ring is known to be at.
    pub fn advance(
        &mut self,
        consensus: &mut Consensus,
        is_awaited: impl FnOnce() -> bool,
        round: u64,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        let is_overdue = self.deadline.is_some_and(|at| at <= now);
        if let Some((probe, _)) = self.held.take_if(|(_, awaited)| round > *awaited || is_overdue) {
            self.deadline = None;
            outbox.push(Output::Retest(probe));
        }
        if self.deadline.take_if(|at| *at <= now).is_some() {
            let probe = match consensus.lockstep_patience() {
                Some(patience) => self.link.tick_in_lockstep(consensus, patience, now),
                None => self.link.tick(consensus, is_awaited(), now),
            };
            match probe {
                _ if !self.link.is_slow() => {}
                Some(probe) if consensus.rank().is_none() => {
                    (self.held, self.deadline) = (Some((probe, round)), Some(now + LONGEST_HOLD));
                }
                Some(probe) => outbox.push(Output::Retest(probe)),
                None => self.deadline = Some(now + TICK_EVERY),
            }
        }
    }
}

fn is_rackmate(consensus: &Consensus, rank: usize) -> bool {
    consensus.view().members.get(rank).is_some_and(|it| it.worker.rack == consensus.me().rack)
}

/// Not by a link that others of our machine share, nor on a machine that is overloaded.
fn may_judge(consensus: &Consensus) -> bool {
    let (machine, members) = (consensus.me().address.ip(), &consensus.view().members);
    let siblings = members.iter().filter(|it| it.worker.address.ip() == machine);
    siblings.count() <= 1 && consensus.stretch() <= 1
}
