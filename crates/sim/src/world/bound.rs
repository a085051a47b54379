//! The bound on recovery of docs/guarantees.md, term by term, for one fault in one scenario.
//!
//! Time is virtual, so nothing is allowed for a busy machine. A term that the document makes
//! conditional counts only if its condition holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ringsum_protocol::StragglerWait;

use crate::scenario::Scenario;

/// Covers the timers of a view change. Its messages are counted apart.
const VIEW_CHANGE_TIMERS: Duration = Duration::from_millis(100);
/// Two rounds of gossip and three calls to the store, in one-way trips.
const VIEW_CHANGE_TRIPS: u32 = 20;
/// For survivors with no links between them to meet, times the ring's size over their number.
const PROBING: Duration = Duration::from_millis(500);
/// A watch group misses a member after six times the jitter, and at least this long.
const LEAST_OVERDUE: Duration = Duration::from_millis(250);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
const AUTO_WAIT: Duration = Duration::from_millis(200);
const INSISTING: Duration = Duration::from_secs(1);
const WRITER_HEAD_START: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lasting {
    Death,
    Hang,
    PairPartitions,
    Pause,
    /// A pause of one member, in a ring that may skip and has long been calm.
    Freeze,
    Split,
    OneWaySplit,
    StoreOutage,
}

/// Each member's neighbours, by host.
pub type Neighbours = BTreeMap<usize, BTreeSet<usize>>;

/// A gradient, and then twice round a flat ring, and up and down the tree of votes.
pub fn step_bound(members: usize, scenario: &Scenario) -> Duration {
    scenario.compute + scenario.latency * (2 * members as u32 + 4)
}

/// A step that skips a trainer which stalls part way waits for it first, and then starts over.
/// One that `insists` is waited for until it has taken twice as long as before, and a second more.
pub fn stalled_step_bound(members: usize, insists: bool, scenario: &Scenario) -> Duration {
    let step = step_bound(members, scenario);
    let insisting = if insists { 2 * scenario.compute + INSISTING } else { Duration::ZERO };
    insisting
        + match scenario.timing.straggler_wait {
            StragglerWait::Forever => step,
            // It waits for a tenth of `step_timeout` at most, in each of an attempt's three tries.
            StragglerWait::Auto if scenario.is_sick() => {
                2 * step + scenario.timing.step_timeout * 3 / 10
            }
            StragglerWait::Auto => 2 * step + AUTO_WAIT,
            StragglerWait::After(wait) => 2 * step + wait,
        }
}

/// From a fault to the first step of a new ring, or to the second step of one that needs no change.
pub fn recovery_bound(
    fault: Lasting,
    victims: &BTreeSet<usize>,
    neighbours: &Neighbours,
    scenario: &Scenario,
) -> Duration {
    let (timing, trip) = (scenario.timing, scenario.latency);
    let timeout = timing.heartbeat_timeout;
    let step = step_bound(neighbours.len(), scenario);
    let view_change = VIEW_CHANGE_TIMERS + trip * VIEW_CHANGE_TRIPS;
    let silence = timeout + timeout / 5;
    let survivors = neighbours.len() - victims.len();
    let probing = PROBING * neighbours.len() as u32 / survivors.max(1) as u32;
    let is_stranded = strands_a_member(victims, neighbours);
    let if_stranded = |more| if is_stranded { more + probing } else { Duration::ZERO };
    let writers_in_vain = WRITER_HEAD_START * (usize::BITS - victims.len().leading_zeros());
    match fault {
        // A slow trainer that does not catch up is waited for through a stale gradient too.
        Lasting::StoreOutage if scenario.is_sick() => 4 * step,
        Lasting::StoreOutage => 2 * step,
        Lasting::Death => 3 * trip + if_stranded(timeout) + view_change + step,
        // The trainer hangs once the step under way is over, and the others then compute.
        Lasting::Hang => step + scenario.compute + timing.step_timeout + view_change + step,
        Lasting::Pause => silence + if_stranded(timeout / 4) + view_change + step,
        // The jitter of a calm ring is one trip. The group must agree, and see that the store is up.
        Lasting::Freeze => {
            let overdue = LEAST_OVERDUE.max(6 * trip) + HEARTBEAT_INTERVAL + 3 * trip;
            silence.min(overdue) + view_change + step
        }
        Lasting::Split => silence + if_stranded(timeout / 4) + writers_in_vain + view_change + step,
        // Members that cannot hear may report late, which looks like a partition that is healing.
        Lasting::OneWaySplit => {
            recovery_bound(Lasting::Split, victims, neighbours, scenario) + timeout
        }
        // Each pair is a fault of its own, and so is the first return of a worker to its partition.
        Lasting::PairPartitions => (silence + view_change + step) * (victims.len() as u32 + 1),
    }
}

/// Whether, without the victims' links, some member has no path to the rest.
fn strands_a_member(victims: &BTreeSet<usize>, neighbours: &Neighbours) -> bool {
    let survivor = neighbours.keys().copied().find(|host| !victims.contains(host));
    let (mut reached, mut frontier) = (BTreeSet::from_iter(survivor), Vec::from_iter(survivor));
    while let Some(host) = frontier.pop() {
        let found = neighbours[&host].iter().filter(|&&next| reached.insert(next));
        frontier.extend(found.filter(|next| !victims.contains(next)));
    }
    reached.len() < neighbours.len()
}
