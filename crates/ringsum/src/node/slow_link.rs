//! Decides that this worker's link is slow, and later that it has recovered.
//!
//! The ring's own traffic points at a flow that holds steps up, but cannot say which end is at
//! fault, if either. So each end probes its link, and compares that with another member's. Only a
//! worker itself ever concludes that it is slow, and it then asks to be evicted.
//!
//! Workers that share a machine never do. Each would measure only its share of the link, and the
//! ring gains nothing until all of them are out. They stay, and the status names their machine.

use std::time::{Duration, Instant};

use ringsum_protocol::{Flow, Member, Proposal, Reason, RingId};
use tokio::time::sleep;

use super::{Node, State};
use crate::log::Level;

/// Shares of the usual rate. The gap between them keeps a middling link from flapping.
const SLOW_BELOW: f64 = 0.25;
const HEALTHY_ABOVE: f64 = 0.5;
/// A probe slows a step, so a bottleneck that gets no worse is looked into only this often.
const INQUIRE_EVERY: Duration = Duration::from_secs(30);
const RETEST_EVERY: Duration = Duration::from_secs(2);
/// A worker that is slow again within this time must pass four times as many probes in a row.
const RELAPSE_WITHIN: Duration = Duration::from_secs(600);
const MOST_PASSES: u32 = 64;
/// The usual rate is measured again at this age, in case the whole network has changed.
const USUAL_RATE_KEPT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct SlowLink {
    /// The last bottleneck that anyone looked into. All members know it, so few probe at a time.
    inquiry: Option<(RingId, Instant, Flow)>,
    /// Whether the last round's bottleneck began or ended with us.
    implicated: bool,
    /// Set for as long as we hold our link to be slow.
    finding: Option<Finding>,
    /// When we last recovered, and how many probes that took.
    recovered: Option<(Instant, u32)>,
}

#[derive(Clone, Copy)]
struct Finding {
    usual_rate: f64,
    compared: Instant,
    tested: Instant,
    passes: u32,
    passes_needed: u32,
}

impl SlowLink {
    pub fn is_slow(&self) -> bool {
        self.finding.is_some()
    }
}

impl Node {
    /// Takes the bottleneck, if any, of a round that has just committed.
    pub(super) fn note_bottleneck(&self, state: &mut State, bottleneck: Option<Flow>) {
        let (Some(routing), link) = (&state.routing, &mut state.slow_link) else { return };
        link.implicated = bottleneck.is_some_and(|f| [f.from, f.to].contains(&routing.rank));
        let Some(flow) = bottleneck else { return };
        let view = &routing.view;
        // A ring's first round also waits for its connections to open.
        if state.worker.position().round <= view.start.round + 1 {
            return;
        }
        let is_known = |rank| view.members.get(rank).is_none_or(|member: &Member| member.slow);
        let is_stale = link.inquiry.is_some_and(|(ring, at, last)| {
            ring == view.ring && at.elapsed() < INQUIRE_EVERY && flow.busy_s < 2.0 * last.busy_s
        });
        if is_known(flow.from) || is_known(flow.to) || is_stale {
            return;
        }
        link.inquiry = Some((view.ring, Instant::now(), flow));
        let is_here = |member: &&Member| member.worker.address.ip() == self.me().address.ip();
        let is_alone = view.members.iter().filter(is_here).count() == 1;
        if link.implicated && is_alone && !link.is_slow() {
            self.spawn(|node| async move { node.inquire().await });
        }
    }

    async fn inquire(&self) {
        let (Some(rate), Some(usual_rate)) = tokio::join!(self.probe(), self.usual_rate()) else {
            return;
        };
        let rates = compare(rate, usual_rate);
        if rate >= SLOW_BELOW * usual_rate {
            return self
                .say(Level::Info, format!("a flow of this worker held a step up, but {rates}"));
        }
        {
            let link = &mut self.state.lock().slow_link;
            if link.is_slow() {
                return;
            }
            let relapse = link.recovered.filter(|(at, _)| at.elapsed() < RELAPSE_WITHIN);
            let passes_needed = relapse.map_or(1, |(_, passes)| (4 * passes).min(MOST_PASSES));
            let (compared, tested) = (Instant::now(), Instant::now());
            link.finding = Some(Finding { usual_rate, compared, tested, passes: 0, passes_needed });
        }
        self.say(Level::Warning, format!("this worker is slow: {rates}"));
        self.bear_slowness().await;
    }

    /// Keeps our membership, if we have one, in line with our finding, and retests the link.
    async fn bear_slowness(&self) {
        loop {
            let (is_over, retest) = self.update(|state, now| {
                let (slow, worker) = (state.slow_link.is_slow(), &mut state.worker);
                let marked = worker.rank().map(|rank| worker.view().members[rank].slow);
                match (slow, marked) {
                    (true, Some(false)) => worker.excuse(Reason::Slow, now),
                    (false, Some(true)) => {
                        worker.propose(Proposal::Recovered { of: self.me().incarnation }, now)
                    }
                    _ => {}
                }
                // A probe would slow a ring that is waiting for us.
                let is_awaited = state.catch_up.trouble().is_some();
                (!slow, marked.map_or(!is_awaited, |slow| slow && !state.slow_link.implicated))
            });
            if is_over {
                return;
            }
            if retest {
                self.retest_link().await;
            }
            sleep(RETEST_EVERY / 4).await;
        }
    }

    /// Probes a link that was found slow, if it is time to, and drops that finding if it may.
    async fn retest_link(&self) {
        let finding = self.state.lock().slow_link.finding;
        let Some(mut finding) = finding.filter(|f| f.tested.elapsed() >= RETEST_EVERY) else {
            return;
        };
        let Some(rate) = self.probe().await else { return };
        if finding.compared.elapsed() >= USUAL_RATE_KEPT
            && let Some(usual_rate) = self.usual_rate().await
        {
            (finding.usual_rate, finding.compared) = (usual_rate, Instant::now());
        }
        let passed = rate >= HEALTHY_ABOVE * finding.usual_rate;
        (finding.passes, finding.tested) =
            (if passed { finding.passes + 1 } else { 0 }, Instant::now());

        let link = &mut self.state.lock().slow_link;
        link.finding = Some(finding).filter(|f| f.passes < f.passes_needed);
        if !link.is_slow() {
            link.recovered = Some((Instant::now(), finding.passes));
            self.say(Level::Info, format!("healthy again: {}", compare(rate, finding.usual_rate)));
        }
    }
}

fn compare(rate: f64, usual_rate: f64) -> String {
    let (rate, usual_rate) = (rate / 1e6, usual_rate / 1e6);
    format!("its link carries {rate:.1} Mbit/s, where another member's carries {usual_rate:.1}")
}
