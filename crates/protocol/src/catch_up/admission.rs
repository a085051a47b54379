//! A worker's request to be admitted, after the checks that keep it from harming the ring.

use std::collections::BTreeSet;
use std::time::Duration;

use super::calls::{Hedge, Outbox};
use super::messages::{CallError, CallId, Query, Reply};
use crate::decide::Candidate;
use crate::view::{Incarnation, Peer, View};

/// The member that took a request may have died, or another may have written the next view.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
const CHECK_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[expect(clippy::large_enum_variant, reason = "a worker has only one")]
enum Stage {
    Idle {
        until: Duration,
    },
    /// A partition that is still there would only stall the ring, and have someone evicted again.
    Pinging(Vec<(CallId, Peer)>),
    /// A worker that can dial but cannot be dialled would stall every ring that admits it.
    DialledBack(CallId, Peer),
    Checked,
    Asking(Hedge),
}

pub struct Admission {
    stage: Stage,
    /// Those that we could not reach when we were last a member.
    pub unreachable: BTreeSet<Incarnation>,
    /// The one of them that we still cannot.
    pub partitioned_from: Option<String>,
    warned_of_address: bool,
}

impl Admission {
    pub fn new() -> Self {
        let (stage, unreachable) = (Stage::Idle { until: Duration::ZERO }, BTreeSet::new());
        Self { stage, unreachable, partitioned_from: None, warned_of_address: false }
    }

    pub fn enter_view(&mut self) {
        (self.stage, self.partitioned_from) = (Stage::Idle { until: Duration::ZERO }, None);
    }

    /// Begins a request, unless one is recent. `checker` is a member that is to dial us. A stalled
    /// ring has nothing to lose, and is asked without one, and without any checks.
    pub fn apply(&mut self, view: &View, checker: Option<&Peer>, outbox: &mut Outbox) {
        if !matches!(self.stage, Stage::Idle { until } if outbox.is_time(until)) {
            return;
        }
        self.stage = match checker {
            None => Stage::Checked,
            Some(_) => {
                let members = view.members.iter().map(|member| &member.worker);
                let doubted = members.filter(|peer| self.unreachable.contains(&peer.incarnation));
                let ping = |peer: &Peer| (outbox.call(peer.clone(), Query::Ping), peer.clone());
                Stage::Pinging(doubted.map(ping).collect())
            }
        };
    }

    /// `candidate` gives `None` while the residual is busy.
    pub fn advance(
        &mut self,
        view: &View,
        checker: Option<&Peer>,
        candidate: impl FnOnce() -> Option<Candidate>,
        outbox: &mut Outbox,
    ) {
        // A ring that stalls meanwhile must not wait for our pings to time out.
        if matches!(&self.stage, Stage::Pinging(open) if open.is_empty() || checker.is_none()) {
            self.partitioned_from = None;
            self.stage = checker.map_or(Stage::Checked, |member| {
                Stage::DialledBack(outbox.call(member.clone(), Query::DialBack), member.clone())
            });
        }
        if let Stage::Checked = self.stage {
            let Some(candidate) = candidate() else { return self.rest(CHECK_AGAIN_AFTER, outbox) };
            // All candidates ask the same member, so that one view change admits them all.
            // It should be one that knows the ring's pace.
            let (mut members, sponsors) = (Vec::from_iter(&view.members), view.sponsors());
            members.sort_by_cached_key(|it| {
                (it.version.counted != view.start.last_sum, !sponsors.contains(&&it.worker))
            });
            let members = members.into_iter().map(|member| member.worker.clone());
            let admit = Query::Admit { candidate, ring: view.ring };
            self.stage = Stage::Asking(Hedge::new(admit, members.collect()));
        }
        if let Stage::Asking(hedge) = &mut self.stage
            && !hedge.advance(outbox)
        {
            self.rest(CHECK_AGAIN_AFTER, outbox);
        }
    }

    fn rest(&mut self, pause: Duration, outbox: &Outbox) {
        self.stage = Stage::Idle { until: outbox.now + pause };
    }

    /// Takes the outcome of a call, which may not be ours.
    pub fn reply<S>(
        &mut self,
        id: CallId,
        reply: &Result<Reply<S>, CallError>,
        me: &Peer,
        outbox: &mut Outbox,
    ) {
        match &mut self.stage {
            Stage::Pinging(open) => {
                let closed = open.extract_if(.., |(call, _)| *call == id).next();
                if let Some((_, member)) = closed.filter(|_| reply.is_err()) {
                    self.partitioned_from = Some(member.name);
                    self.rest(CHECK_AGAIN_AFTER, outbox);
                }
            }
            Stage::DialledBack(call, member) if *call == id => {
                if !matches!(reply, Ok(Reply::Refused)) {
                    return self.stage = Stage::Checked;
                }
                if !std::mem::replace(&mut self.warned_of_address, true) {
                    outbox.warn(format!(
                        "{} cannot reach this worker at {}, so it stays out of the ring; mend the \
                         network or, if that address is wrong, set RINGSUM_LISTEN or \
                         RINGSUM_ADVERTISE",
                        member.name, me.address
                    ));
                }
                self.rest(CHECK_AGAIN_AFTER, outbox);
            }
            Stage::Asking(hedge) => {
                let is_ours = hedge.close(id, reply.as_ref().err()).is_some();
                if is_ours && matches!(reply, Ok(Reply::Done)) {
                    self.rest(ASK_AGAIN_AFTER, outbox);
                }
            }
            _ => {}
        }
    }
}
