//! Decides that this worker's link is slow, and later that it has recovered.
//!
//! A flow that holds a round up has two ends. A worker suspects its own link if most of the flows that
//! it sends do so, or most of those that it receives, so all slow links are found in the same round.
//! It then probes its link, and compares that with another member's. Only a worker itself ever
//! concludes that it is slow, and it then asks to be evicted.
//!
//! Workers that share a machine never do. Each would measure only its share of the link, and the
//! ring gains nothing until all of them are out. They stay, and the status names their machine.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::consensus::Consensus;
use crate::decide::Proposal;
use crate::view::Reason;

/// Shares of the usual rate that a probe can tell from a healthy link's. The gap between them keeps a
/// middling link from flapping.
const SLOW_BELOW: f64 = 0.6;
const HEALTHY_ABOVE: f64 = 0.75;
/// Above this share a healthy neighbour's probe may have been disturbed, so it takes two, a few rounds
/// apart at most. None will do if the verdict may end a job in lockstep, or a worker with no state.
const SURELY_SLOW_BELOW: f64 = 0.25;
/// No probe of a healthy link comes to so small a share of what it has carried in a round. One may
/// come to half, since it shares its partners with the probes that it is compared with.
const FALLEN_BELOW: f64 = 0.4;
/// Buffers and bursts hold about this much, which a short round's bytes may owe their speed to.
const BUFFERED: Duration = Duration::from_millis(100);
const DOUBT_LASTS: Duration = Duration::from_secs(10);
const PROBE_COST: Duration = Duration::from_secs(1);
/// After a probe that finds nothing, delays that are no worse are looked into again only once they
/// have added up to this.
const INQUIRE_EVERY: Duration = Duration::from_secs(30);
const RETEST_EVERY: Duration = Duration::from_secs(2);
/// Each retest takes some of its partners' bandwidth, so a lasting fault gets fewer.
const LONGEST_RETEST: Duration = Duration::from_secs(8);
/// A worker that is slow again within this time must pass four times as many probes in a row.
const RELAPSE_WITHIN: Duration = Duration::from_secs(600);
const RETESTS_IN_LOCKSTEP: u32 = 4;
const MOST_PASSES: u32 = 64;
/// The usual rate is measured again at this age, in case the whole network has changed. That fills
/// healthy members' links, and so costs the ring about a second.
const USUAL_RATE_KEPT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct SlowLink {
    /// Going on without this worker would end it, or its job.
    pub is_fatal: bool,
    evidence: Evidence,
    /// Any link that is fit for this ring has this rate, as of the last commit.
    least_rate: f64,
    /// The highest rate that ours has kept up for a whole round.
    carried_rate: f64,
    /// What our flows have added to rounds since the last probe.
    delays: Duration,
    inquiry: Option<Inquiry>,
    /// The round and the time of a probe that was slow, but not surely so.
    doubted: Option<(u64, Duration)>,
    /// Set for as long as we hold our link to be slow.
    finding: Option<Finding>,
    /// When we last recovered, and how many probes that took.
    recovered: Option<(Duration, u32)>,
}

/// What our flows have added to one round.
#[derive(Default)]
struct Evidence {
    round: u64,
    /// One for each flow that we sent, once the round has committed. We receive about as many.
    sent: Vec<Option<Duration>>,
    /// By sender.
    received: BTreeMap<usize, Duration>,
    /// The longest delay of a flow within our rack, if there are such flows.
    in_rack: Option<Duration>,
    implicates_us: bool,
}

impl Evidence {
    fn is_clean(&self) -> bool {
        self.received.is_empty() && self.sent.iter().all(Option::is_none)
    }

    /// The delay that most flows of one direction have reached. A slow link delays those within its
    /// rack about as much. If they are far quicker, the rack's uplink is to blame.
    fn delay(&self) -> Option<Duration> {
        let of_most = |mut delays: Vec<Duration>| {
            delays.sort_unstable();
            delays.into_iter().nth_back(self.sent.len() / 2)
        };
        let sent = of_most(self.sent.iter().flatten().copied().collect());
        let longest = self.sent.iter().flatten().chain(self.received.values()).max()?;
        sent.max(of_most(self.received.values().copied().collect()))
            .filter(|_| !self.sent.is_empty() && self.in_rack.is_none_or(|it| it > *longest / 3))
    }
}

/// The last probe that a delay set off.
#[derive(Default)]
struct Inquiry {
    began: Duration,
    delay: Duration,
    has_cleared_us: bool,
}

struct Finding {
    since: Duration,
    /// Its last probe was not slow, though it may not have been healthy.
    has_eased: bool,
    /// Its last probe fell so little short that the usual rate may have been read too high.
    is_middling: bool,
    /// And when it was measured.
    usual_rate: Option<(f64, Duration)>,
    /// What we were found slow at.
    first_rate: f64,
    /// Its last probe was far above that, so the fault may be over, and the whole network slower.
    has_risen: bool,
    /// Its last probe was below `least_rate`, so a comparison would tell nothing.
    is_hopeless: bool,
    least_rate: f64,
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

    /// What each flow that we sent has added to `round`, which has just committed. Any link that is fit
    /// for this ring has the `least_rate`. Returns whether to probe both links.
    pub fn note_sent(
        &mut self,
        round: u64,
        delays: Vec<Option<Duration>>,
        least_rate: f64,
        now: Duration,
    ) -> bool {
        if let Some(evidence) = self.evidence_of(round) {
            evidence.sent = delays;
            self.least_rate = least_rate;
        }
        self.weigh(now)
    }

    /// Call it before a flow within our rack is noted.
    pub fn note_rackmate(&mut self, round: u64, delay: Duration) {
        if let Some(evidence) = self.evidence_of(round) {
            evidence.in_rack = evidence.in_rack.max(Some(delay));
        }
    }

    /// As [`note_sent`](Self::note_sent), for a flow that we received. We may hear of it before the commit.
    pub fn note_received(
        &mut self,
        round: u64,
        sender: usize,
        delay: Duration,
        now: Duration,
    ) -> bool {
        self.evidence_of(round).map(|evidence| evidence.received.insert(sender, delay));
        self.weigh(now)
    }

    /// Our link is seen to lose packets in the round under way, which counts as a first probe. Returns
    /// whether to probe both links.
    pub fn note_losses(&mut self, now: Duration) -> bool {
        let is_due = self.inquiry.as_ref().is_none_or(|last| {
            now >= last.began + if last.has_cleared_us { INQUIRE_EVERY } else { RETEST_EVERY }
        });
        if is_due {
            self.doubted = Some((self.evidence.round, now));
            self.inquiry = Some(Inquiry { began: now, ..Inquiry::default() });
        }
        is_due
    }

    /// Our flows of a whole round came to these `bytes`, and we were ready after this `time`.
    pub fn note_carried(&mut self, bytes: f32, time: Duration) {
        let rate = 8.0 * f64::from(bytes) / (time + BUFFERED).as_secs_f64();
        self.carried_rate = self.carried_rate.max(rate);
    }

    /// A rate under this needs no comparison. A ring's pace may need nearly all of a healthy link.
    pub fn surely_slow_below(&self) -> f64 {
        (FALLEN_BELOW * self.carried_rate).max(SLOW_BELOW * self.least_rate).min(self.least_rate)
    }

    fn evidence_of(&mut self, round: u64) -> Option<&mut Evidence> {
        if round > self.evidence.round {
            self.evidence = Evidence { round, ..Evidence::default() };
        }
        (round == self.evidence.round).then_some(&mut self.evidence)
    }

    fn weigh(&mut self, now: Duration) -> bool {
        let Some(delay) = self.evidence.delay() else { return false };
        if std::mem::replace(&mut self.evidence.implicates_us, true) || self.is_slow() {
            return false;
        }
        self.delays = self.delays.saturating_add(delay);
        let is_due = self.delays >= PROBE_COST
            && self.inquiry.as_ref().is_none_or(|last| match last.has_cleared_us {
                true => self.delays >= INQUIRE_EVERY || delay / 2 >= last.delay,
                false => now >= last.began + RETEST_EVERY,
            });
        if is_due {
            self.delays = Duration::ZERO;
            self.inquiry = Some(Inquiry { began: now, delay, ..Inquiry::default() });
        }
        is_due
    }

    /// Takes a probe's rates, in bits a second. Returns the rate that ours was held against.
    pub fn measured(&mut self, rate: f64, usual_rate: Option<f64>, now: Duration) -> Option<f64> {
        let compared = usual_rate.map(|rate| (rate, now));
        let is_surely_slow = rate < self.surely_slow_below();
        let Some(finding) = &mut self.finding else {
            let inquiry = self.inquiry.get_or_insert_default();
            let (least_rate, round) = (self.least_rate, self.evidence.round);
            let is_slow = match usual_rate.map(|usual| rate / usual) {
                None => is_surely_slow && !self.is_fatal,
                Some(..SURELY_SLOW_BELOW) => true,
                Some(SURELY_SLOW_BELOW..SLOW_BELOW) if !self.is_fatal => {
                    let last = self.doubted.replace((round, now));
                    rate < FALLEN_BELOW * self.carried_rate.min(usual_rate.unwrap_or_default())
                        || last
                            .is_some_and(|(then, at)| round <= then + 2 || now < at + DOUBT_LASTS)
                }
                Some(_) => {
                    (inquiry.has_cleared_us, self.doubted) = (true, None);
                    false
                }
            };
            if !is_slow {
                return usual_rate;
            }
            let relapse = self.recovered.filter(|&(at, _)| now < at + RELAPSE_WITHIN);
            let passes_needed = relapse.map_or(1, |(_, passes)| (4 * passes).min(MOST_PASSES));
            let finding = Finding {
                since: now,
                has_eased: false,
                is_middling: false,
                is_hopeless: rate < least_rate,
                least_rate,
                usual_rate: compared,
                first_rate: rate,
                has_risen: false,
                tested: now,
                passes: 0,
                passes_needed,
            };
            (self.finding, self.inquiry) = (Some(finding), None);
            return usual_rate.or(Some(least_rate));
        };
        (finding.usual_rate, finding.tested) = (compared.or(finding.usual_rate), now);
        finding.has_risen = finding.first_rate < SURELY_SLOW_BELOW * rate;
        let was_hopeless = std::mem::replace(&mut finding.is_hopeless, rate < finding.least_rate);
        let usual_rate = match finding.usual_rate {
            Some((usual_rate, _)) => usual_rate,
            None if was_hopeless || finding.is_hopeless => return None,
            // We asked for one in vain, as we always shall if the members are all on one machine.
            None => finding.least_rate,
        };
        finding.passes = if rate >= HEALTHY_ABOVE * usual_rate { finding.passes + 1 } else { 0 };
        finding.has_eased = rate >= SURELY_SLOW_BELOW * usual_rate;
        finding.is_middling = (FALLEN_BELOW..HEALTHY_ABOVE).contains(&(rate / usual_rate));
        if finding.passes >= finding.passes_needed {
            (self.recovered, self.finding) = (Some((now, finding.passes)), None);
        }
        Some(usual_rate)
    }

    /// Keeps a comparison that has come after the verdict, which spares the ring one at our return.
    pub fn compared(&mut self, usual_rate: Option<f64>, now: Duration) {
        if let Some(finding) = &mut self.finding
            && let Some(rate) = usual_rate.filter(|&it| it > self.carried_rate.max(self.least_rate))
        {
            finding.usual_rate.get_or_insert((rate, now));
        }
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
        worker.plead_slow(self.is_slow() && member.as_ref().is_some_and(|it| !it.slow), now);
        if let Some(member) = member.as_ref().filter(|it| it.slow && !self.is_slow()) {
            worker.propose(Proposal::Recovered { of: member.worker.incarnation });
        }
        let may_probe =
            member.map_or(!is_awaited, |member| member.slow && self.evidence.is_clean());
        let finding = self.finding.as_ref().filter(|_| may_probe)?;
        let has_failed =
            finding.is_hopeless || (finding.passes == 0 && finding.usual_rate.is_some());
        let lasted = if has_failed { now - finding.since } else { Duration::ZERO };
        let kept = |at: Duration| match finding.is_middling || (finding.has_risen && has_failed) {
            true => (at - finding.since).clamp(LONGEST_RETEST, USUAL_RATE_KEPT),
            false => USUAL_RATE_KEPT,
        };
        let knows_usual = finding.usual_rate.is_some_and(|(_, at)| now < at + kept(at));
        let is_hopeless = finding.is_hopeless && !finding.has_risen;
        let probe = if knows_usual || (is_hopeless && lasted < USUAL_RATE_KEPT) {
            Probe::OurLink
        } else {
            Probe::BothLinks
        };
        (now >= finding.tested + (lasted / 4).clamp(RETEST_EVERY, LONGEST_RETEST)).then_some(probe)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: f64 = 100e6;
    const SECOND: Duration = Duration::from_secs(1);

    /// How many probes in a row at this share of the usual rate clear a link that was found slow.
    fn probes_to_recover(link: &mut SlowLink, share: f64, now: Duration) -> Option<usize> {
        link.measured(USUAL / 10.0, Some(USUAL), now);
        assert!(link.is_slow());
        (1..100).find(|_| link.measured(share * USUAL, None, now).is_some() && !link.is_slow())
    }

    /// The seconds at which a healthy link is probed, in an hour of steps that take one each.
    /// `delay` says how long its flows hold each step up.
    fn probes(delay: impl Fn(u64) -> Option<Duration>) -> Vec<u64> {
        let mut link = SlowLink::default();
        Vec::from_iter((0..3600).filter(|&round| {
            let now = Duration::from_secs(round);
            link.note_sent(round, vec![delay(round); 5], 0.0, now)
                && link.measured(USUAL, Some(USUAL), now).is_some()
        }))
    }

    /// A probe takes about a second.
    #[test]
    fn healthy_links_are_probed_for_under_two_percent_of_the_time() {
        let always = probes(|_| Some(SECOND / 2)).len();
        let now_and_then = probes(|round| (round % 7 == 0).then_some(SECOND / 2)).len();
        assert!(always <= 3600 / 50 && now_and_then <= 3600 / 300, "{always}, {now_and_then}");
    }

    #[test]
    fn one_round_that_is_held_up_briefly_is_not_worth_a_probe() {
        assert_eq!(probes(|round| (round == 25).then_some(SECOND / 2)), []);
        assert_eq!(probes(|round| (round >= 25).then_some(SECOND / 2))[0], 26);
    }

    #[test]
    fn a_bottleneck_that_gets_much_worse_is_looked_into_at_once() {
        let delay = |round| Some(if round < 25 { SECOND / 2 } else { 5 * SECOND });
        assert_eq!(probes(delay)[..2], [1, 25]);
    }

    #[test]
    fn the_neighbour_of_two_slow_links_does_not_suspect_its_own() {
        let mut link = SlowLink::default();
        assert!(!link.note_sent(
            7,
            vec![Some(SECOND), Some(SECOND), None, None, None],
            0.0,
            SECOND
        ));
        assert!(!(0..2).any(|sender| link.note_received(7, sender, SECOND, SECOND)));
    }

    #[test]
    fn a_link_that_is_slow_only_inwards_is_probed_once_on_the_word_of_its_senders() {
        let mut link = SlowLink::default();
        assert!(
            !link.note_received(7, 0, SECOND, SECOND)
                && !link.note_sent(7, vec![None; 5], 0.0, SECOND)
        );
        let probes = [0, 1, 2, 3].map(|sender| link.note_received(7, sender, SECOND, SECOND));
        assert_eq!(probes, [false, false, true, false]);
    }

    #[test]
    fn one_probe_at_half_the_usual_rate_convicts_nobody_and_two_do() {
        let mut link = SlowLink::default();
        let verdicts = [0.5, 1.0, 0.5, 0.5].map(|share| {
            link.measured(share * USUAL, Some(USUAL), SECOND);
            link.is_slow()
        });
        assert_eq!(verdicts, [false, false, false, true]);
    }

    #[test]
    fn a_link_that_was_found_slow_with_no_comparison_is_cleared_though_none_can_be_had() {
        let mut link = SlowLink::default();
        assert!(link.note_sent(7, vec![Some(SECOND); 2], USUAL / 5.0, SECOND));
        let verdicts = [0.1, 0.1, 1.0, 0.1, 1.0, 1.0].map(|share| {
            link.measured(share * USUAL, None, SECOND);
            link.is_slow()
        });
        assert_eq!(verdicts, [true, true, true, true, true, false]);
    }

    /// A flat ring's pace can need nearly all of a healthy link.
    #[test]
    fn a_healthy_link_is_not_found_slow_for_one_probe_just_under_the_rings_pace() {
        let mut link = SlowLink::default();
        link.note_sent(7, vec![Some(SECOND)], 0.85 * USUAL, SECOND);
        link.measured(0.83 * USUAL, None, SECOND);
        assert!(!link.is_slow(), "it is convicted");
    }

    #[test]
    fn a_link_just_under_the_rings_pace_needs_no_comparison_if_it_has_carried_far_more() {
        let mut link = SlowLink::default();
        link.note_carried(USUAL as f32 / 8.0, SECOND);
        link.note_sent(7, vec![Some(SECOND)], 0.15 * USUAL, SECOND);
        link.measured(0.12 * USUAL, None, SECOND);
        assert!(link.is_slow());
    }

    #[test]
    fn a_late_comparison_is_kept_for_the_retests_unless_that_link_was_slow_too() {
        for (share, kept) in [(1.0, Some(USUAL)), (0.3, None)] {
            let mut link = SlowLink::default();
            link.note_carried(USUAL as f32 / 16.0, SECOND);
            link.note_sent(7, vec![Some(SECOND)], USUAL / 5.0, SECOND);
            link.measured(USUAL / 10.0, None, SECOND);
            link.compared(Some(share * USUAL), SECOND);
            assert_eq!(link.measured(USUAL, None, SECOND), kept);
        }
    }

    #[test]
    fn one_probe_at_a_third_of_the_usual_rate_convicts_a_link_that_has_carried_far_more() {
        let mut link = SlowLink::default();
        link.note_carried(USUAL as f32 / 8.0, SECOND);
        link.measured(USUAL / 3.0, Some(USUAL), SECOND);
        assert!(link.is_slow());
    }

    /// Both pairs of rates are from healthy links of 10 Mbit/s. Buffers flatter what a round carried.
    #[test]
    fn one_probe_at_half_the_usual_rate_convicts_no_link_whatever_it_seems_to_have_carried() {
        for (rate, usual_rate) in [(4.6e6, 9e6), (6.4e6, 12.9e6)] {
            let mut link = SlowLink::default();
            link.note_carried(20e6 / 8.0, SECOND);
            link.measured(rate, Some(usual_rate), SECOND);
            assert!(!link.is_slow());
        }
    }

    #[test]
    fn a_link_that_carries_what_it_always_has_is_probed_only_once_its_delays_cost_as_much() {
        let mut link = SlowLink::default();
        let probes = [0, 1, 2].map(|round| {
            link.note_carried(1e6, SECOND);
            link.note_sent(round, vec![Some(SECOND * 2 / 5)], 0.0, SECOND)
        });
        assert_eq!(probes, [false, false, true]);
    }

    #[test]
    fn a_link_is_not_suspected_unless_a_flow_within_its_rack_was_slow_too() {
        let mut link = SlowLink::default();
        link.note_rackmate(7, Duration::ZERO);
        assert!(!link.note_sent(7, vec![Some(SECOND), Some(SECOND), None], 0.0, SECOND));
        link.note_rackmate(7, SECOND);
        assert!(link.note_received(7, 1, SECOND, SECOND));
    }

    /// In a long round, delayed acknowledgements alone keep a healthy flow busy for seconds.
    #[test]
    fn nor_if_the_flows_that_leave_its_rack_were_far_slower() {
        let mut link = SlowLink::default();
        link.note_rackmate(7, 2 * SECOND);
        let delays = [10, 10, 2, 2].map(|seconds| Some(seconds * SECOND));
        assert!(!link.note_sent(7, delays.into(), 0.0, SECOND));
    }

    #[test]
    fn a_middling_link_is_neither_found_slow_nor_cleared() {
        for (is_fatal, share) in [(false, 0.7), (true, 0.4)] {
            let mut link = SlowLink { is_fatal, ..SlowLink::default() };
            link.measured(share * USUAL, Some(USUAL), Duration::ZERO);
            assert!(!link.is_slow());
            assert_eq!(probes_to_recover(&mut link, share, Duration::ZERO), None);
        }
    }

    #[test]
    fn a_link_that_relapses_must_pass_ever_more_probes_until_it_has_long_been_well() {
        let mut link = SlowLink::default();
        let minutes = [0, 1, 2, 3, 4, 30].map(|minute| Duration::from_secs(60 * minute));
        let probes = minutes.map(|now| probes_to_recover(&mut link, 1.0, now));
        assert_eq!(probes, [1, 4, 16, 64, 64, 1].map(Some));
    }
}
