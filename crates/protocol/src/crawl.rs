//! Sees, while a round is still under way, that it crawls because of this worker's link.
//!
//! A round over a link at a tenth of its rate takes seconds, and so would a probe's handshakes. But
//! that link is full, so what it carries is its rate. The senders' word shows that the rest of the
//! network is well, and steady progress shows that the link is not cut. A lossy link is not full, so it
//! is only probed sooner.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// So many looks in a row must agree. A cut that spans them leaves one with nothing carried.
const LOOKS: usize = 3;
/// Pings and heartbeats come to less between two looks.
const LEAST_BYTES: u64 = 2048;
/// Delayed acknowledgements alone make TCP expect up to 0.2 s.
const QUEUED_ROUND_TRIP: Duration = Duration::from_millis(300);
/// A flow that crawls has so many times the round trip of most others.
const STANDS_OUT: u32 = 4;

/// What has gone to one member since our last vote.
#[derive(Clone, Copy, Debug, Default)]
pub struct FlowSample {
    pub to: usize,
    pub bytes: u64,
    /// How long it has waited for the network.
    pub busy: Duration,
    /// The longest that TCP now expects.
    pub round_trip: Duration,
    pub is_lossy: bool,
}

/// Our link at one moment.
pub struct Look {
    pub at: Duration,
    pub flows: Vec<FlowSample>,
    /// All that has ever gone out besides the ring's flows.
    pub background_bytes: u64,
    /// All that has ever come in.
    pub received_bytes: u64,
}

/// What is wrong with one flow, and not with most of its sender's others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Symptom {
    Queues,
    Losses,
}

/// What is known of one round.
#[derive(Default)]
pub struct Crawl {
    /// The latest, and the last of them first.
    looks: VecDeque<Look>,
    told: BTreeSet<(usize, Symptom)>,
    /// What senders have told us, by rank.
    pub heard: BTreeSet<(usize, Symptom)>,
}

impl Crawl {
    /// Returns what to tell which receivers.
    pub fn look(&mut self, look: Look) -> Vec<(usize, Symptom)> {
        self.looks.truncate(LOOKS);
        self.looks.push_front(look);
        let queued = self.flows(0).filter(|flow| {
            let brisk = self.flows(0).filter(|it| STANDS_OUT * it.round_trip <= flow.round_trip);
            flow.round_trip >= QUEUED_ROUND_TRIP && 2 * brisk.count() >= self.flows(0).count()
        });
        let lossy = self.lossy(0).filter(|&to| {
            self.sinks(0).count() > 1 && (0..LOOKS).all(|look| self.lossy(look).eq([to]))
        });
        let mut news = Vec::from_iter(queued.map(|flow| (flow.to, Symptom::Queues)));
        news.extend(lossy.map(|to| (to, Symptom::Losses)));
        news.retain(|&it| self.told.insert(it));
        news
    }

    /// So many looks ago.
    fn sinks(&self, look: usize) -> impl Iterator<Item = &FlowSample> {
        self.looks.get(look).into_iter().flat_map(|look| &look.flows)
    }

    /// Those that had carried chunks.
    fn flows(&self, look: usize) -> impl Iterator<Item = &FlowSample> {
        self.sinks(look).filter(|flow| flow.bytes >= LEAST_BYTES)
    }

    fn lossy(&self, look: usize) -> impl Iterator<Item = usize> {
        self.sinks(look).filter(|flow| flow.is_lossy).map(|flow| flow.to)
    }

    fn witnesses(&self, of: Symptom) -> usize {
        self.heard.iter().filter(|&&(_, symptom)| symptom == of).count()
    }

    /// What our link carries, if two of our flows lose packets, and two senders lose them only to us.
    pub fn lossy_rate(&self) -> Option<f64> {
        self.rate(1).filter(|_| self.lossy(0).count() > 1 && self.witnesses(Symptom::Losses) > 1)
    }

    /// What [`full_rate`](Self::full_rate) may soon be.
    pub fn early_rate(&self) -> Option<f64> {
        self.busy_rate(1).filter(|_| self.witnesses(Symptom::Queues) > 0)
    }

    /// Our link's bits a second, if it has stayed full, and half of those that send to us say so too.
    pub fn full_rate(&self) -> Option<f64> {
        let is_full = self.witnesses(Symptom::Queues) >= self.flows(0).count().div_ceil(2).max(2)
            && self.flows(0).all(|flow| flow.round_trip >= QUEUED_ROUND_TRIP)
            && (0..LOOKS).all(|look| self.bytes(look) >= self.bytes(look + 1) + LEAST_BYTES);
        self.busy_rate(LOOKS).filter(|_| is_full)
    }

    fn bytes(&self, look: usize) -> u64 {
        self.flows(look).map(|flow| flow.bytes).sum()
    }

    /// The [`rate`](Self::rate), if every flow waited for half of that time.
    fn busy_rate(&self, looks: usize) -> Option<f64> {
        let (last, first) = (self.looks.front()?, self.looks.get(looks)?);
        let time = last.at - first.at;
        let was_busy = self.flows(0).all(|flow| {
            let earlier = first.flows.iter().find(|earlier| earlier.to == flow.to);
            earlier.is_some_and(|it| flow.busy >= it.busy + time / 2)
        });
        self.rate(looks).filter(|_| was_busy)
    }

    /// In our link's busier direction, over so many `looks`.
    fn rate(&self, looks: usize) -> Option<f64> {
        let (last, first) = (self.looks.front()?, self.looks.get(looks)?);
        let sent = self.bytes(0).checked_sub(self.bytes(looks))?;
        let sent = sent + last.background_bytes - first.background_bytes;
        let bytes = sent.max(last.received_bytes - first.received_bytes);
        Some(8.0 * bytes as f64 / (last.at - first.at).as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const STEADY: [u64; 4] = [0, 100_000, 200_000, 300_000];

    /// Looks each second at four flows that are always busy, and have each carried so many bytes.
    /// A quarter more comes in.
    fn watch(
        totals: [u64; 4],
        (senders, symptom): (usize, Symptom),
        alter: impl Fn(&mut FlowSample),
    ) -> (Crawl, Vec<(usize, Symptom)>) {
        let heard = (0..senders).map(|rank| (rank, symptom)).collect();
        let (mut crawl, mut told) = (Crawl { heard, ..Crawl::default() }, Vec::new());
        for (bytes, now) in totals.into_iter().zip((0..).map(Duration::from_secs)) {
            let flow = |to| FlowSample { to, bytes, busy: now, ..FlowSample::default() };
            let mut flows = Vec::from_iter((0..4).map(flow));
            flows.iter_mut().for_each(&alter);
            told.extend(crawl.look(Look {
                at: now,
                flows,
                background_bytes: 0,
                received_bytes: 5 * bytes,
            }));
        }
        (crawl, told)
    }

    fn queue(flows: usize) -> impl Fn(&mut FlowSample) {
        move |flow| flow.round_trip = if flow.to < flows { SECOND } else { SECOND / 5 }
    }

    fn rate(totals: [u64; 4], witnesses: usize, queued: usize) -> Option<f64> {
        watch(totals, (witnesses, Symptom::Queues), queue(queued)).0.full_rate()
    }

    #[test]
    fn a_link_that_keeps_every_flow_waiting_is_measured_only_on_the_word_of_several_senders() {
        assert_eq!([1, 2].map(|witnesses| rate(STEADY, witnesses, 4)), [None, Some(4e6)]);
    }

    #[test]
    fn one_brisk_flow_shows_that_the_queue_is_not_at_our_link() {
        assert_eq!(rate(STEADY, 4, 3), None);
    }

    #[test]
    fn a_link_that_was_cut_for_a_while_is_not_measured() {
        assert_eq!(rate([0, 100_000, 100_000, 200_000], 4, 4), None);
    }

    #[test]
    fn round_trips_that_an_earlier_queue_has_left_long_do_not_make_an_idle_link_full() {
        let idle = |flow: &mut FlowSample| (flow.round_trip, flow.busy) = (SECOND, flow.busy / 4);
        assert_eq!(watch(STEADY, (4, Symptom::Queues), idle).0.full_rate(), None);
    }

    #[test]
    fn a_receiver_is_told_once_and_only_if_half_of_the_flows_are_brisk() {
        let told = |queued| watch(STEADY, (0, Symptom::Queues), queue(queued)).1;
        assert_eq!([1, 3].map(told), [vec![(0, Symptom::Queues)], vec![]]);
    }

    #[test]
    fn losses_are_held_against_a_link_only_by_senders_that_have_no_others() {
        let after = |witnesses, lossy| {
            let (crawl, told) =
                watch(STEADY, (witnesses, Symptom::Losses), |it| it.is_lossy = it.to < lossy);
            (told, crawl.lossy_rate().is_some())
        };
        assert_eq!(after(2, 1), (vec![(0, Symptom::Losses)], false));
        assert_eq!(after(1, 3), (vec![], false));
        assert_eq!(after(2, 3), (vec![], true));
    }
}
