//! Decides that this worker's link is slow, and later that it has recovered.
//!
//! The ring's own traffic points at a flow that holds steps up, but cannot say which end is at
//! fault, if either. So each end probes its link, and compares that with another member's. Only a
//! worker itself ever concludes that it is slow, and it then asks to be evicted.
//!
//! Workers that share a machine never do. Each would measure only its share of the link, and the
//! ring gains nothing until all of them are out. They stay, and the status names their machine.

use std::time::Duration;

use crate::consensus::Consensus;
use crate::decide::Proposal;
use crate::traffic::Flow;
use crate::view::{Incarnation, Member, Reason};

/// Shares of the usual rate. The gap between them keeps a middling link from flapping.
const SLOW_BELOW: f64 = 0.25;
const HEALTHY_ABOVE: f64 = 0.5;
/// A probe costs the ring about a second. So after one that finds nothing, bottlenecks that are no
/// worse are looked into again only once rounds that had one have lasted this long.
const INQUIRE_EVERY: Duration = Duration::from_secs(60);
/// A few lost packets can keep a flow busy for less than this, but seldom in two rounds running.
const CHANCE_BUSY_S: f32 = 1.0;
const RETEST_EVERY: Duration = Duration::from_secs(2);
/// A worker that is slow again within this time must pass four times as many probes in a row.
const RELAPSE_WITHIN: Duration = Duration::from_secs(600);
const RETESTS_IN_LOCKSTEP: u32 = 4;
const MOST_PASSES: u32 = 64;
/// The usual rate is measured again at this age, in case the whole network has changed.
const USUAL_RATE_KEPT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct SlowLink {
    /// The last bottleneck that anyone looked into. All members know it, so few probe at a time.
    inquiry: Option<Inquiry>,
    last_round: Duration,
    had_bottleneck: bool,
    /// Whether the last round's bottleneck began or ended with us.
    implicated: bool,
    /// Set for as long as we hold our link to be slow.
    finding: Option<Finding>,
    /// When we last recovered, and how many probes that took.
    recovered: Option<(Duration, u32)>,
}

struct Inquiry {
    ends: [Incarnation; 2],
    flow: Flow,
    /// How long the rounds with a bottleneck have lasted since.
    held_up: Duration,
}

impl Inquiry {
    /// A flush keeps a flow busy for longer at the same rate.
    fn covers(&self, flow: Flow) -> bool {
        let rate = |flow: Flow| flow.bytes / flow.busy_s;
        let is_worse = flow.busy_s >= 2.0 * self.flow.busy_s && 2.0 * rate(flow) <= rate(self.flow);
        self.held_up < INQUIRE_EVERY && !is_worse
    }
}

struct Finding {
    since: Duration,
    /// Its last probe was not slow, though it may not have been healthy.
    has_eased: bool,
    usual_rate: f64,
    compared: Duration,
    tested: Duration,
    passes: u32,
    passes_needed: u32,
}

/// What the driver is to measure, and hand to [`SlowLink::measured`].
#[derive(Debug, PartialEq)]
pub enum Probe {
    OurLink,
    /// Ours, and another member's for the usual rate.
    BothLinks,
}

impl SlowLink {
    pub fn is_slow(&self) -> bool {
        self.finding.is_some()
    }

    /// Takes the bottleneck, if any, of a round that has just committed. Returns whether to probe
    /// both links.
    pub fn note_round(
        &mut self,
        worker: &Consensus,
        bottleneck: Option<Flow>,
        now: Duration,
    ) -> bool {
        let (view, Some(rank)) = (worker.view(), worker.rank()) else { return false };
        self.implicated = bottleneck.is_some_and(|flow| [flow.from, flow.to].contains(&rank));
        let period = now - std::mem::replace(&mut self.last_round, now);
        // An inquiry that was right says nothing of the next bottleneck.
        let is_healthy = |end| view.rank_of(end).is_some_and(|rank| !view.members[rank].slow);
        self.inquiry.take_if(|inquiry| !inquiry.ends.into_iter().all(is_healthy));
        // A ring's first round also waits for its connections to open.
        let is_first = worker.position().round <= view.start.round + 1;
        let is_repeated = std::mem::replace(&mut self.had_bottleneck, bottleneck.is_some());
        let counts = |flow: &Flow| !is_first && (is_repeated || flow.busy_s >= CHANCE_BUSY_S);
        let Some(flow) = bottleneck.filter(counts) else { return false };
        let is_known = |rank| view.members.get(rank).is_none_or(|member: &Member| member.slow);
        self.inquiry.iter_mut().for_each(|inquiry| inquiry.held_up += period);
        let is_stale = self.inquiry.as_ref().is_some_and(|inquiry| inquiry.covers(flow));
        if is_known(flow.from) || is_known(flow.to) || is_stale {
            return false;
        }
        let ends = [flow.from, flow.to].map(|end| view.members[end].worker.incarnation);
        self.inquiry = Some(Inquiry { ends, flow, held_up: Duration::ZERO });
        let machine = view.members[rank].worker.address.ip();
        let neighbours = view.members.iter().filter(|m| m.worker.address.ip() == machine);
        self.implicated && neighbours.count() == 1 && !self.is_slow()
    }

    /// Takes a probe's rates, in bits a second. Returns the usual rate that ours was held against.
    pub fn measured(&mut self, rate: f64, usual_rate: Option<f64>, now: Duration) -> Option<f64> {
        let Some(finding) = &mut self.finding else {
            let usual_rate = usual_rate?;
            let relapse = self.recovered.filter(|&(at, _)| now < at + RELAPSE_WITHIN);
            let passes_needed = relapse.map_or(1, |(_, passes)| (4 * passes).min(MOST_PASSES));
            let finding = Finding {
                since: now,
                has_eased: false,
                usual_rate,
                compared: now,
                tested: now,
                passes: 0,
                passes_needed,
            };
            self.finding = (rate < SLOW_BELOW * usual_rate).then_some(finding);
            return Some(usual_rate);
        };
        if let Some(usual_rate) = usual_rate {
            (finding.usual_rate, finding.compared) = (usual_rate, now);
        }
        let usual_rate = finding.usual_rate;
        finding.passes = if rate >= HEALTHY_ABOVE * usual_rate { finding.passes + 1 } else { 0 };
        (finding.tested, finding.has_eased) = (now, rate >= SLOW_BELOW * usual_rate);
        if finding.passes >= finding.passes_needed {
            self.recovered = Some((now, finding.passes));
            (self.finding, self.inquiry) = (None, None);
        }
        Some(usual_rate)
    }

    /// In place of [`tick`](Self::tick), for a run in lockstep. It ends the run once every probe over
    /// the whole `patience` has been slow. Each costs the ring a second, so there are few.
    pub fn tick_in_lockstep(
        &mut self,
        worker: &mut Consensus,
        patience: Duration,
        now: Duration,
    ) -> Option<Probe> {
        self.finding.take_if(|finding| finding.has_eased);
        let Finding { since, tested, .. } = *self.finding.as_ref()?;
        if tested >= since + patience {
            worker.excuse(Reason::Slow, now);
            return None;
        }
        let next = tested + RETEST_EVERY.max(patience / RETESTS_IN_LOCKSTEP);
        (now >= next.min(since + patience)).then_some(Probe::BothLinks)
    }

    /// Keeps our membership in line with our finding, and says when to test the link again. Call it
    /// a few times a second while the link is slow, and once after. `is_awaited`: we are outside a
    /// ring that cannot go on, which a probe would only slow.
    pub fn tick(&self, worker: &mut Consensus, is_awaited: bool, now: Duration) -> Option<Probe> {
        let member = worker.rank().map(|rank| worker.view().members[rank].clone());
        match &member {
            Some(member) if self.is_slow() && !member.slow => worker.excuse(Reason::Slow, now),
            Some(member) if !self.is_slow() && member.slow => {
                worker.propose(Proposal::Recovered { of: member.worker.incarnation })
            }
            _ => {}
        }
        let may_probe = member.map_or(!is_awaited, |member| member.slow && !self.implicated);
        let finding =
            self.finding.as_ref().filter(|f| may_probe && now >= f.tested + RETEST_EVERY)?;
        Some(if now < finding.compared + USUAL_RATE_KEPT {
            Probe::OurLink
        } else {
            Probe::BothLinks
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::consensus::Timing;
    use crate::decide::bootstrap;
    use crate::decide::tests::candidate;
    use crate::message::{Body, Message};
    use crate::view::{Quorum, View};
    use crate::{Roll, StragglerWait, Summary, Vote};

    const USUAL: f64 = 100e6;

    /// How many probes in a row at this share of the usual rate clear a link that was found slow.
    fn probes_to_recover(link: &mut SlowLink, share: f64, now: Duration) -> Option<usize> {
        link.measured(USUAL / 10.0, Some(USUAL), now);
        assert!(link.is_slow());
        (1..100).find(|_| link.measured(share * USUAL, None, now).is_some() && !link.is_slow())
    }

    /// The seconds at which member 1 of four probes, in an hour of steps that take one each. The
    /// view changes every tenth, and `busy_s` says how long member 1's flow holds each step up.
    fn probes(busy_s: impl Fn(u64) -> Option<f32>, change: impl Fn(u64, &mut View)) -> Vec<u64> {
        let founders = [("a", 0), ("b", 1), ("c", 2), ("d", 3)].map(|(name, id)| {
            let address = ([10, 0, 0, id as u8], 1).into();
            crate::Peer { address, ..candidate(name, id, &[]).worker }.into()
        });
        let mut view = bootstrap(&founders, Quorum { workers: 4, min_workers: 1 }, 0);
        let (forever, straggler_wait) = (Duration::from_secs(9999), StragglerWait::Forever);
        let timing = Timing { heartbeat_timeout: forever, step_timeout: forever, straggler_wait };
        let me = founders[1].worker.clone();
        let mut worker = Consensus::new(me, timing, Arc::new(view.clone()), Duration::ZERO);
        let mut link = SlowLink::default();
        Vec::from_iter((0..3600).filter(|&round| {
            let (now, vote) = (
                Duration::from_secs(round),
                Vote { result: Default::default(), summary: Summary::default() },
            );
            if round % 10 == 9 {
                (view.ring.number, view.start) = (view.ring.number + 1, worker.position());
                change(round, &mut view);
                worker.offer(Arc::new(view.clone()), now);
            }
            worker.contributed();
            worker.ready(vote, &Roll::default(), now);
            let body = Body::Commit { round, vote, norm: 0.0 };
            let commit = Message { run: view.run, ring: view.ring, body };
            worker.receive(founders[0].worker.incarnation, commit, now);
            let flow = busy_s(round).map(|busy_s| Flow { from: 1, to: 2, bytes: 1e6, busy_s });
            link.note_round(&worker, flow, now)
        }))
    }

    /// A probe takes about a second.
    #[test]
    fn healthy_links_are_probed_for_under_two_percent_of_the_time_however_views_change() {
        let always = probes(|_| Some(0.5), |_, _| {}).len();
        let now_and_then = probes(|round| (round % 7 == 0).then_some(0.5), |_, _| {}).len();
        assert!(always <= 3600 / 50 && now_and_then <= 3600 / 300, "{always}, {now_and_then}");
    }

    #[test]
    fn one_round_that_is_held_up_briefly_is_not_worth_a_probe() {
        assert_eq!(probes(|round| (round == 25).then_some(0.5), |_, _| {}), []);
        assert_eq!(probes(|round| (round >= 25).then_some(0.5), |_, _| {})[0], 26);
    }

    #[test]
    fn a_bottleneck_that_gets_much_worse_is_looked_into_at_once() {
        let busy_s = |round| Some(if round < 25 { 0.5 } else { 5.0 });
        assert_eq!(probes(busy_s, |_, _| {})[..2], [1, 25]);
    }

    #[test]
    fn the_next_bottleneck_is_looked_into_at_once_if_the_last_cost_a_member_its_place() {
        let evict = |round, view: &mut View| _ = (round == 19).then(|| view.members.remove(2));
        assert_eq!(probes(|_| Some(5.0), evict)[..2], [1, 20]);
    }

    #[test]
    fn a_middling_link_is_neither_found_slow_nor_cleared() {
        let mut link = SlowLink::default();
        link.measured(0.4 * USUAL, Some(USUAL), Duration::ZERO);
        assert!(!link.is_slow());
        assert_eq!(probes_to_recover(&mut link, 0.4, Duration::ZERO), None);
    }

    #[test]
    fn a_link_that_relapses_must_pass_ever_more_probes_until_it_has_long_been_well() {
        let mut link = SlowLink::default();
        let minutes = [0, 1, 2, 3, 4, 30].map(|minute| Duration::from_secs(60 * minute));
        let probes = minutes.map(|now| probes_to_recover(&mut link, 1.0, now));
        assert_eq!(probes, [1, 4, 16, 64, 64, 1].map(Some));
    }
}
