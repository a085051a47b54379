//! A request for a flush or an owed round is answered by a round of its own kind, whoever leaves
//! or dies once a round has carried it.

use std::collections::BTreeMap;

use ringsum_protocol::{Attempt, Kind};

use super::promise;
use crate::tokens::{Outcome, Request};

/// The steps after its own that an answer may take, since an owed round puts a flush off.
const SLACK: u64 = 3;

#[derive(Default)]
pub struct Requests {
    /// What members knew of when they began each attempt.
    carried: BTreeMap<Attempt, Vec<Request>>,
    /// The latest step of each kind.
    answers: BTreeMap<Kind, u64>,
}

impl Requests {
    pub fn carry(&mut self, attempt: Attempt, requests: &[Request]) {
        if !requests.is_empty() {
            self.carried.entry(attempt).or_default().extend(requests);
        }
    }

    /// A member has committed this round, and so `knows` of all that it carried.
    pub fn committed(&mut self, outcome: &Outcome, knows: &mut Vec<Request>) {
        let step = outcome.attempt.step;
        // A flush travels as float32 too.
        let also = (outcome.kind == Some(Kind::Flush)).then_some(Kind::Plain);
        for kind in outcome.kind.into_iter().chain(also).filter(|_| outcome.sum.is_some()) {
            let latest = self.answers.entry(kind).or_default();
            *latest = step.max(*latest);
        }
        let carried = self.carried.get(&outcome.attempt).into_iter().flatten();
        knows.retain(|own| carried.clone().all(|it| (it.kind, it.step) != (own.kind, own.step)));
        knows.extend(carried.map(|it| Request { since: it.since.or(Some(step)), ..*it }));
        knows.retain(|it| self.answers.get(&it.kind).is_none_or(|&answer| answer < it.step));
        knows.sort_unstable();
        knows.dedup();
        for request in knows {
            let is_overdue = request.since.is_some_and(|it| step > it.max(request.step) + SLACK);
            promise!("flush", !is_overdue, "{request:?} has no answer by step {step}");
        }
    }
}
