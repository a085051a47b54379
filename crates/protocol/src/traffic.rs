//! What the members' sockets carried in a round, added up so that a bottleneck stands out.
//!
//! When one link is slow every member's step is slow, so throughput tells nothing. But the flows
//! that cross that link have data outstanding all the time, while all the others are mostly idle.

use serde::{Deserialize, Serialize};

/// A flow is a bottleneck if it was busy this many times longer than the typical one. In a ring of
/// four, half the flows cross the slow link, and a tenth of the rate makes this ratio about 3.
const STANDS_OUT: f32 = 2.5;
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
        }
    }

    /// How many times longer the busiest flow was busy than the typical one.
    pub fn unevenness(&self) -> Option<f32> {
        self.busiest.map(|flow| flow.busy_s / self.typical_s())
    }

    fn typical_s(&self) -> f32 {
        (self.weighted_log_busy / self.weight).exp()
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
}
