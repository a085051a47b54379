//! Finding the job: its members if it is running, or else the workers that wait to bootstrap it.
//!
//! The first to arrive puts its address in the store and hosts the rendezvous. The rest enrol with
//! it, so the store sees a couple of reads from each worker, and one view. If the host goes, the
//! first to notice takes over.
//!
//! A [`Rendezvous`] does one thing at a time. Its driver carries out an [`Action`], hands back the
//! [`Event`] that came of it, and is given the next. Other workers' queries may come at any time.

mod messages;
mod roster;

use std::sync::Arc;
use std::time::Duration;

pub use self::messages::{Action, Event, JobConfig, Query, Refusal, Reply};
use self::roster::Roster;
use crate::decide::{Founder, bootstrap};
use crate::names::some_of;
use crate::view::{Incarnation, Peer, Quorum, RingId, View, fingerprint};

const HOST_LOOKS_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A host that fails to answer this many times in a row has gone.
const ENROLMENTS_UNANSWERED: u32 = 3;
/// How many members of the last ring must fail to answer before the job is taken for ended. Every
/// worker of the new job finds the same of its own few.
const MEMBERS_TRIED: usize = 16;

/// Each enrolment costs the host a handshake, and it is spared more than a hundred a second.
pub fn enrol_every(workers: usize) -> Duration {
    Duration::from_millis(10 * workers as u64).max(Duration::from_secs(2))
}

pub struct Rendezvous {
    me: Founder,
    quorum: Quorum,
    config: JobConfig,
    /// Names the run, if we are the one to bootstrap it.
    run: u64,
    state: State,
    /// The ring that the store held when we last looked. None of its members has answered us.
    ended: Option<RingId>,
    is_hosting: bool,
    roster: Roster,
    waiting_for: String,
    most_present: usize,
}

/// What the action under way is for.
enum State {
    Starting,
    ReadingView,
    AskingMembers,
    ReadingHost,
    Enrolling(Enrolment),
    /// Is the worker that the host knows by our name still alive?
    CheckingName(Enrolment, Peer),
    /// The host at this version is gone, but perhaps because it has bootstrapped the job.
    CheckingForView(u64),
    ClaimingHost,
    PreparingView(Vec<Founder>),
    ProposingView(Arc<View>),
    GivingUp,
}

struct Enrolment {
    host: Peer,
    /// Of the store's entry that names it.
    version: u64,
    replaces: Option<Incarnation>,
    unanswered: u32,
}

impl Rendezvous {
    /// `run` must be drawn at random. Begin with [`Event::Waited`].
    pub fn new(me: Founder, quorum: Quorum, config: JobConfig, run: u64) -> Self {
        Self {
            me,
            quorum,
            config,
            run,
            state: State::Starting,
            ended: None,
            is_hosting: false,
            roster: Roster::default(),
            most_present: 1,
            waiting_for: "the store does not answer".to_owned(),
        }
    }

    /// Why we have not found the job yet.
    pub fn waiting_for(&self) -> &str {
        &self.waiting_for
    }

    /// Who has arrived, and why a worker was last refused, if we are the host.
    pub fn roster(&self) -> Option<(Vec<String>, Option<String>)> {
        self.is_hosting.then(|| (self.roster.names(), self.roster.conflict.clone()))
    }

    /// Whether to cut an [`Action::Wait`] short. Ask after each query.
    pub fn is_due(&self) -> bool {
        let is_idle = matches!(self.state, State::Starting) && self.is_hosting;
        is_idle && self.roster.len() >= self.quorum.workers
    }

    /// What to ask a member that opens a link to us. Its view admits us, and so a first view spreads
    /// from the host without a thousand reads of the store.
    pub fn join_query(&self) -> Query {
        Query::Join { config: self.config.digest() }
    }

    pub fn answer(&mut self, from: &Peer, query: Query, now: Duration) -> Reply {
        match query {
            Query::Enrol { config, .. } if self.is_hosting && config != self.config.digest() => {
                let why =
                    "was refused, since its tensors or settings differ; its own error says how";
                self.roster.refuse(format!("{} {why}", from.name), now);
                Reply::OtherConfig(self.config.clone())
            }
            Query::Enrol { leftover, replaces, .. } if self.is_hosting => {
                self.roster.enrol(Founder { worker: from.clone(), leftover }, replaces, now)
            }
            _ => Reply::Later,
        }
    }

    /// Takes what came of the last action, and returns the next.
    pub fn advance(&mut self, event: Event, now: Duration) -> Action {
        match (std::mem::replace(&mut self.state, State::Starting), event) {
            (_, Event::StoreUnreachable(why)) => {
                self.waiting_for = why;
                Action::Wait(RETRY_AFTER)
            }
            (State::ReadingView, Event::View(view)) => self.look_at(view),
            (State::AskingMembers, Event::Reply(member, reply)) => {
                conclusion(member, reply).unwrap_or_else(|| self.read_host())
            }
            (State::AskingMembers, _) => self.read_host(),
            (State::ReadingHost, Event::Host { version, host }) => {
                self.is_hosting = host.as_ref() == Some(&self.me.worker);
                match host {
                    Some(_) if self.is_hosting => self.host(now),
                    Some(host) => {
                        self.enrol(Enrolment { host, version, replaces: None, unanswered: 0 })
                    }
                    None => self.claim_host(version),
                }
            }
            (State::Enrolling(enrolment), event) => self.stay_enrolled(enrolment, event),
            (State::CheckingName(_, bearer), Event::Reply(..)) => {
                Action::Finish(Err(Refusal::NameTaken(bearer)))
            }
            (State::CheckingName(enrolment, bearer), _) => {
                self.enrol(Enrolment { replaces: Some(bearer.incarnation), ..enrolment })
            }
            (State::CheckingForView(version), Event::View(view)) if self.has_ended(&view) => {
                self.claim_host(version)
            }
            (State::PreparingView(founders), Event::Stored(stored))
                if self.has_ended(&stored.view) =>
            {
                // A swap that seems to have failed may yet take effect, so no two share a run.
                self.run = self.run.wrapping_add(1);
                let view = Arc::new(bootstrap(&founders, self.quorum, self.run));
                let swap = Action::SwapView { version: stored.version, view: view.clone() };
                self.then(State::ProposingView(view), swap)
            }
            (State::ProposingView(view), Event::Swapped(true)) => Action::Finish(Ok(view)),
            (State::GivingUp, _) => {
                Action::Finish(Err(Refusal::Conflict(self.waiting_for.clone())))
            }
            // A wait is over, or the store has changed under us.
            _ => self.then(State::ReadingView, Action::PeekView),
        }
    }

    fn then(&mut self, state: State, action: Action) -> Action {
        self.state = state;
        action
    }

    fn has_ended(&self, view: &Option<Arc<View>>) -> bool {
        view.as_ref().map(|view| view.ring) == self.ended
    }

    fn look_at(&mut self, view: Option<Arc<View>>) -> Action {
        self.ended = view.as_ref().map(|view| view.ring);
        let me = self.me.worker.incarnation;
        match view {
            Some(view) if view.rank_of(me).is_some() => Action::Finish(Ok(view)),
            Some(view) => {
                let mut members = Vec::from_iter(view.members.iter().map(|m| m.worker.clone()));
                // Each worker tries its own few.
                members.sort_by_cached_key(|member| fingerprint([me.0, member.incarnation.0]));
                members.truncate(MEMBERS_TRIED);
                self.then(State::AskingMembers, Action::Hedge(members, self.join_query()))
            }
            None => self.read_host(),
        }
    }

    fn read_host(&mut self) -> Action {
        self.then(State::ReadingHost, Action::ReadHost)
    }

    fn claim_host(&mut self, version: u64) -> Action {
        // Others may call as soon as the swap takes effect.
        self.is_hosting = true;
        self.then(State::ClaimingHost, Action::SwapHost { version })
    }

    fn enrol(&mut self, enrolment: Enrolment) -> Action {
        let (config, leftover) = (self.config.digest(), self.me.leftover);
        let query = Query::Enrol { config, leftover, replaces: enrolment.replaces };
        let call = Action::Call(enrolment.host.clone(), query);
        self.then(State::Enrolling(enrolment), call)
    }

    fn stay_enrolled(&mut self, mut enrolment: Enrolment, event: Event) -> Action {
        match event {
            Event::Waited if enrolment.unanswered < ENROLMENTS_UNANSWERED => self.enrol(enrolment),
            Event::Waited | Event::Gone => {
                self.then(State::CheckingForView(enrolment.version), Action::PeekView)
            }
            Event::Reply(host, Reply::Enrolled { present, conflict, given_up }) => {
                self.note_progress(present, conflict, &format!("{} has the list", host.name));
                if given_up {
                    return self.then(State::GivingUp, Action::Wait(Duration::ZERO));
                }
                let wait = Action::Wait(enrol_every(self.quorum.workers));
                self.then(State::Enrolling(Enrolment { unanswered: 0, ..enrolment }), wait)
            }
            Event::Reply(_, Reply::NameTaken(bearer)) => {
                let call = Action::Call(bearer.clone(), self.join_query());
                self.then(State::CheckingName(enrolment, bearer), call)
            }
            event => {
                if let Event::Reply(host, reply) = event
                    && let Some(finish) = conclusion(host, reply)
                {
                    return finish;
                }
                let Peer { name, address, .. } = &enrolment.host;
                self.waiting_for = format!(
                    "{name} hosts the rendezvous at {address}, which does not answer; check that \
                     workers can reach one another there, or set RINGSUM_ADVERTISE"
                );
                enrolment.unanswered += 1;
                self.then(State::Enrolling(enrolment), Action::Wait(RETRY_AFTER))
            }
        }
    }

    /// Bootstraps the job if the roster is full.
    fn host(&mut self, now: Duration) -> Action {
        let enrol_every = enrol_every(self.quorum.workers);
        self.roster.drop_the_gone(&self.me.worker, enrol_every, now);
        self.roster.enrol(self.me.clone(), None, now);
        if self.roster.len() >= self.quorum.workers {
            return self.then(State::PreparingView(self.roster.founders()), Action::ReadView);
        }
        let names = self.roster.names();
        self.note_progress(names.len(), self.roster.conflict.clone(), &some_of(&names));
        if self.roster.has_given_up(now) {
            // Long enough for every participant to hear why.
            return self.then(State::GivingUp, Action::Wait(enrol_every + RETRY_AFTER));
        }
        Action::Wait(HOST_LOOKS_EVERY)
    }

    /// The most workers that have been on the roster. While this grows, the wait is not in vain.
    pub fn most_present(&self) -> usize {
        self.most_present
    }

    fn note_progress(&mut self, present: usize, conflict: Option<String>, who: &str) {
        self.most_present = self.most_present.max(present);
        let conflict = conflict.map(|conflict| format!(", and {conflict}")).unwrap_or_default();
        let workers = self.quorum.workers;
        self.waiting_for =
            format!("only {present} of {workers} workers have arrived ({who}){conflict}");
    }
}

/// The end of our search, if this reply is one.
fn conclusion(from: Peer, reply: Reply) -> Option<Action> {
    match reply {
        Reply::View(view) => Some(Action::Finish(Ok(view))),
        Reply::OtherConfig(config) => Some(Action::Finish(Err(Refusal::OtherConfig(from, config)))),
        _ => None,
    }
}
