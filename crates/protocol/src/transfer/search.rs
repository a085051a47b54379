//! Finds a member that will offer a snapshot: the joiner's *sponsor*.
//!
//! Any member can offer a state that is copied in slices, so in a large ring each rack has a sponsor
//! of its own. Otherwise all joiners ask the members in one order, and share the first one's snapshot.
//! Each one asked may stop to save, so a sponsor that is working on it is given up only after
//! `step_timeout`. The next is given twice as long, since it may be the state that is slow.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::message::{Request, Response, Unreachable, Wish};
use super::witnesses::Doubts;
use super::{Context, Notice, Outbox, STUCK_AFTER};
use crate::view::{Incarnation, Peer, View};

const PAUSE: Duration = Duration::from_millis(50);
/// A failed save may have held the ring up, so each further one is asked for later.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// How long everyone must lack the model before it is taken for lost.
const LACKING_FOR: Duration = Duration::from_secs(3);

pub struct Search {
    /// The first view, if it is the first model that we lack.
    founders: Option<Arc<View>>,
    doubts: Doubts,
    is_in_place: bool,
    /// Those yet to be asked in this pass. The first is being asked.
    queue: VecDeque<Peer>,
    asked: Option<Incarnation>,
    rests_until: Duration,
    failures: u32,
    given_up: u32,
    /// Since when the first in the queue has been away, so we look round for a member that is idle.
    pub away_since: Option<Duration>,
    probes: usize,
    next_probe: Duration,
    /// A worker of this pass that did not say that it lacks the model.
    possible_holder: Option<String>,
    reassured: Duration,
    pub trouble: Option<String>,
    /// A worker of this pass has said that it is leaving.
    has_met_leaver: bool,
    /// The first model has died with its holders, or only leavers have a later one.
    pub is_hopeless: bool,
}

impl Search {
    pub fn new(
        founders: Option<Arc<View>>,
        doubts: Doubts,
        is_in_place: bool,
        context: &Context,
    ) -> Self {
        let retries = doubts.failures.values().sum::<u32>().saturating_sub(1);
        let mut search = Self {
            founders,
            doubts,
            is_in_place,
            queue: VecDeque::new(),
            asked: None,
            rests_until: context.now + PAUSE * retries.min(1),
            failures: 0,
            given_up: 0,
            away_since: None,
            probes: 0,
            next_probe: context.now,
            possible_holder: None,
            reassured: context.now,
            trouble: None,
            has_met_leaver: false,
            is_hopeless: false,
        };
        search.begin_pass(context);
        search
    }

    fn begin_pass(&mut self, Context { me, view, .. }: &Context) {
        let members = view.members.iter().map(|member| &member.worker);
        // An evicted founder may be the only one with the first model.
        let founders = self.founders.iter().flat_map(|first| &first.members).map(|m| &m.worker);
        let evicted = founders.filter(|founder| view.rank_of(founder.incarnation).is_none());
        let sponsors = if self.is_in_place { view.sponsors_of(me) } else { Vec::new() };
        let others = members.filter(|member| !sponsors.contains(member)).chain(evicted);
        let all = sponsors.iter().copied().chain(others);
        self.queue = all.filter(|&peer| peer != *me).cloned().collect();
        self.queue.make_contiguous().sort_by_key(|it| self.doubts.about(it.incarnation));
    }

    fn end_pass(&mut self, context: &Context, outbox: &mut Outbox) {
        let (now, holder) = (context.now, self.possible_holder.take());
        let has_met_leaver = std::mem::take(&mut self.has_met_leaver);
        if self.founders.is_none() {
            if holder.is_some() || !has_met_leaver || !waits_for_us_alone(context) {
                self.reassured = now;
            }
            self.is_hopeless = now >= self.reassured + LACKING_FOR;
        } else if now >= self.reassured + LACKING_FOR {
            self.reassured = now;
            match holder {
                Some(name) => {
                    self.trouble = Some(format!("{name} may hold the first model, but is silent"));
                    outbox.notify(Notice::AwaitingHolder { name });
                }
                None => self.is_hopeless = true,
            }
        }
        self.rests_until = self.rests_until.max(now + PAUSE);
        self.begin_pass(context);
    }

    pub fn tick(&mut self, wish: Wish, context: &Context, outbox: &mut Outbox) {
        let Context { view, now, .. } = context;
        if self.queue.is_empty() {
            self.end_pass(context, outbox);
        }
        if self.founders.is_none() {
            while self.queue.front().is_some_and(|next| view.rank_of(next.incarnation).is_none()) {
                self.move_on();
            }
        }
        if let Some(next) = self.queue.front()
            && self.asked.is_none()
            && *now >= self.rests_until
        {
            self.asked = Some(next.incarnation);
            outbox.ask(next, Request::Offer { wish, if_stuck: false });
        }
        self.probe(wish, context, outbox);
    }

    /// Each probe is a new connection, and a healthy sponsor is away for most of each step. So the
    /// joiners of a large ring probe seldom, and each other members.
    fn probe(&mut self, wish: Wish, Context { me, view, now, .. }: &Context, outbox: &mut Outbox) {
        let Some(away_for) = self.away_since.map(|since| *now - since) else { return };
        let is_crowd = self.is_in_place && view.shares_sponsoring();
        if *now < self.next_probe || (is_crowd && away_for < STUCK_AFTER) {
            return;
        }
        let (first, pause) = match is_crowd {
            true => (me.incarnation.0 as usize % view.members.len(), away_for / 4),
            false => (0, 2 * PAUSE),
        };
        (self.probes, self.next_probe) = (self.probes + 1, *now + pause.min(LONGEST_PAUSE));
        let other = &view.members[(first + self.probes) % view.members.len()].worker;
        let is_sound = other != *me && !self.doubts.outvoted.contains(&other.incarnation);
        if is_sound && self.queue.front() != Some(other) {
            outbox.ask(other, Request::Offer { wish, if_stuck: true });
        }
    }

    fn move_on(&mut self) {
        self.queue.pop_front();
        (self.asked, self.away_since) = (None, None);
    }

    /// Takes any answer but an offer that can be used.
    pub fn answered(
        &mut self,
        from: &Peer,
        was_probe: bool,
        answer: &Result<Response, Unreachable>,
        now: Duration,
    ) {
        if was_probe {
            if self.away_since.is_some() && matches!(answer, Ok(Response::NotYet)) {
                self.move_on();
                self.queue.push_front(from.clone());
            }
            return;
        }
        if self.asked.take_if(|asked| *asked == from.incarnation).is_none() {
            return;
        }
        let name = &from.name;
        match answer {
            Ok(Response::Lacking) | Err(Unreachable::Gone) => return self.move_on(),
            Ok(Response::Leaving) if self.founders.is_none() => {
                self.has_met_leaver = true;
                self.trouble = Some(format!("{name} is leaving, and so can give no copy"));
                return self.move_on();
            }
            Err(Unreachable::Silent) => {
                self.possible_holder = Some(name.clone());
                return self.move_on();
            }
            Ok(Response::Failed(why)) => {
                let pause = PAUSE_AFTER_FAILURE * (1 << self.failures.min(8));
                self.rests_until = now + pause.min(LONGEST_PAUSE);
                self.failures += 1;
                self.trouble = Some(format!("{name} could not copy its state: {why}"));
                self.move_on();
            }
            Ok(Response::Unready | Response::Leaving) => self.move_on(),
            Ok(Response::Overdue { times }) if *times >= 1 << self.given_up.min(16) => {
                self.given_up += 1;
                self.trouble = Some(format!("{name} is stuck in copying its state"));
                self.move_on();
            }
            Ok(response) => {
                let since = self.away_since.unwrap_or(now);
                self.away_since = matches!(response, Response::Away).then_some(since);
                self.rests_until = now + PAUSE;
            }
        }
        self.reassured = now;
        self.possible_holder.get_or_insert_with(|| name.clone());
    }
}

/// Whether we are a member of a ring that could step, and no absent worker may bring a model back.
fn waits_for_us_alone(Context { me, view, is_blocked, .. }: &Context) -> bool {
    view.rank_of(me.incarnation).is_some()
        && !is_blocked
        && !view.absent.iter().any(|absentee| absentee.reason.may_return())
}
