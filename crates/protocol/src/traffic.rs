//! What the members' sockets carried in a round, added up so that a bottleneck stands out.
//!
//! When one link is slow every member's step is slow, so throughput tells nothing. But the flows
//! that cross that link have data outstanding all the time, while all the others are mostly idle.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::worth::Stakes;

/// A flow is a bottleneck if it was busy this many times longer than the typical one. In a ring of
/// four, half the flows cross the slow link, and a tenth of the rate makes this ratio about 3.
const STANDS_OUT: f32 = 2.5;
/// One flow may come to this by chance, but not most of a member's.
const SUSPECT_ABOVE: f32 = 1.6;
/// Less than this can be a few delayed acknowledgements, or one retransmission.
const LEAST_BUSY_S: f32 = 0.3;

/// What one member sent to another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Flow {
    /// Ranks in the ring.
    pub from: usize,
    pub to: usize,
    pub bytes: f32,
    /// How long it waited for the network, and not for the receiver to read.
    pub busy_s: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// All that was handed to sockets.
    pub sent_bytes: u64,
    /// Some member also sent much history, or took part in a probe. That slows its flows, and
    /// passes.
    pub disturbed: bool,
    busiest: Option<Flow>,
    /// For a geometric mean of busy time, weighted by bytes, which a few slow flows hardly move.
    weight: f32,
    weighted_log_busy: f32,
    weighted_log_busy_squared: f32,
}

impl Traffic {
    /// `background_bytes` were sent besides the ring's own.
    pub fn new(
        sent_bytes: u64,
        background_bytes: u64,
        flows: impl IntoIterator<Item = Flow>,
    ) -> Self {
        let each = flows.into_iter().map(|flow| Self {
            sent_bytes: 0,
            disturbed: false,
            busiest: Some(flow),
            weight: flow.bytes,
            // The kernel counts busy time in ticks, so it may well be zero.
            weighted_log_busy: flow.bytes * flow.busy_s.max(1e-3).ln(),
            weighted_log_busy_squared: flow.bytes * flow.busy_s.max(1e-3).ln().powi(2),
        });
        let disturbed = background_bytes > sent_bytes / 4;
        each.fold(Self { sent_bytes, disturbed, ..Self::default() }, Self::add)
    }

    pub(crate) fn add(self, other: Self) -> Self {
        let flows = self.busiest.into_iter().chain(other.busiest);
        Self {
            sent_bytes: self.sent_bytes.saturating_add(other.sent_bytes),
            disturbed: self.disturbed || other.disturbed,
            busiest: flows.max_by(|a, b| a.busy_s.total_cmp(&b.busy_s)),
            weight: self.weight + other.weight,
            weighted_log_busy: self.weighted_log_busy + other.weighted_log_busy,
            weighted_log_busy_squared: self.weighted_log_busy_squared
                + other.weighted_log_busy_squared,
        }
    }

    /// How many times longer the busiest flow was busy than the typical one.
    pub fn unevenness(&self) -> Option<f32> {
        self.busiest.map(|flow| flow.busy_s / self.typical_s())
    }

    fn typical_s(&self) -> f32 {
        (self.weighted_log_busy / self.weight).exp()
    }

    /// What `flow` has added to a round that waited `exposed_s` for the network, if the ring would
    /// gain by going on without all the members whose flows are as slow.
    pub(crate) fn delay(&self, flow: Flow, exposed_s: f32, stakes: Stakes) -> Option<Duration> {
        let (typical_s, mean) = (self.typical_s(), self.weighted_log_busy / self.weight);
        let delay = Duration::try_from_secs_f32(exposed_s.min(flow.busy_s - typical_s)).ok()?;
        // Cantelli's inequality bounds the share of such flows, and each has two ends.
        let variance = (self.weighted_log_busy_squared / self.weight - mean * mean).max(0.0);
        let share = variance / (variance + (flow.busy_s.ln() - mean).powi(2));
        let absent = ((1.0 - (1.0 - share).sqrt()) * stakes.members as f32) as usize;
        let stands_out = flow.busy_s >= SUSPECT_ABOVE * typical_s;
        (stands_out && stakes.gains(absent.max(1), delay)).then_some(delay)
    }

    /// Bits a second. Below this, a member's `bytes` take clearly longer than a whole usual round, and
    /// four times as long as the typical flow.
    pub(crate) fn least_rate(&self, bytes: f32, period: Duration) -> f64 {
        (8.0 * bytes / (period.as_secs_f32() + LEAST_BUSY_S).max(4.0 * self.typical_s())).into()
    }

    /// The flow that held up a round in which even the last member to hand in waited `exposed_s`.
    /// Either end's link may be at fault, or something between them.
    pub fn bottleneck(&self, exposed_s: f32) -> Option<Flow> {
        let least_s = LEAST_BUSY_S.max(STANDS_OUT * self.typical_s()).max(exposed_s / 2.0);
        let is_telling = !self.disturbed && exposed_s >= LEAST_BUSY_S / 2.0;
        self.busiest.filter(|flow| is_telling && flow.busy_s >= least_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A ring whose member `from` was busy for `busy_s(from)`.
    fn ring(members: usize, busy_s: impl Fn(usize) -> f32) -> Traffic {
        let flow = |from| Flow { from, to: from + 1, bytes: 1e6, busy_s: busy_s(from) };
        (0..members)
            .map(|from| Traffic::new(0, 0, [flow(from)]))
            .fold(Traffic::default(), Traffic::add)
    }

    #[test]
    fn a_flow_that_was_busy_while_the_rest_idled_is_the_bottleneck() {
        for members in [4, 1000] {
            let traffic = ring(members, |from| [0.5, 4.9, 5.0, 0.5][from.min(3)]);
            assert_eq!(traffic.bottleneck(5.0).map(|flow| flow.from), Some(2));
        }
    }

    #[test]
    fn links_at_a_third_of_the_rate_are_worth_leaving_out_only_if_they_are_few() {
        let stakes = Stakes { members: 100, period: Duration::from_secs(4) };
        let are_left_out = [2, 20, 50, 100].map(|slow_flows| {
            let traffic = ring(100, |from| if from < slow_flows { 1.5 } else { 0.5 });
            traffic.delay(traffic.busiest.unwrap(), 1.5, stakes).is_some()
        });
        assert_eq!(are_left_out, [true, true, false, false]);
    }

    #[test]
    fn a_network_that_is_slow_everywhere_has_no_bottleneck() {
        assert_eq!(ring(64, |from| 4.0 + from as f32 / 64.0).bottleneck(5.0), None);
    }

    #[test]
    fn a_busy_flow_is_no_bottleneck_unless_the_step_waited_for_it() {
        let traffic = ring(64, |from| if from == 7 { 1.0 } else { 0.1 });
        assert_eq!(traffic.bottleneck(8.0), None, "the step waited for something else");
        assert_eq!(traffic.bottleneck(0.01), None, "the backward pass hid it");
    }

    #[test]
    fn a_round_in_which_a_member_ran_a_large_background_has_no_bottleneck() {
        let traffic = ring(64, |from| if from == 7 { 1.0 } else { 0.1 });
        assert!(traffic.add(Traffic::new(1000, 100, [])).bottleneck(1.0).is_some());
        assert!(traffic.add(Traffic::new(1000, 500, [])).bottleneck(1.0).is_none());
    }

    /// Expected to fail: see journal/bugs/a-slow-link-is-never-found-if-steps-are-short.md.
    #[test]
    #[should_panic(expected = "a tenth")]
    fn a_link_at_a_tenth_is_a_bottleneck_though_steps_are_short() {
        let traffic = ring(8, |from| if from == 2 { 0.15 } else { 0.015 });
        assert!(traffic.bottleneck(0.15).is_some(), "a link at a tenth goes unseen");
    }
}
