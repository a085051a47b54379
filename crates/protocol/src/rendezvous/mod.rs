//! Finding the job: its members if it is running, or else the workers that wait to bootstrap it.
//!
//! The first to arrive puts its address in the store and hosts the rendezvous. The rest enrol with
//! it, so the store sees a couple of reads from each worker, and one view. If the host goes, the
//! first to notice takes over. The host replaces a stored view only once `last_run` finds it ended.
//!
//! A [`Rendezvous`] does one thing at a time. Its driver carries out an [`Action`], hands back the
//! [`Event`] that came of it, and is given the next. Other workers' queries may come at any time.

mod last_run;
mod messages;
mod roster;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use self::last_run::{Heard, LastRun};
pub use self::last_run::{LastCommit, Orders, Predecessor, REFUSED_FOR, RunNote, SILENT_FOR};
pub use self::messages::{Action, Closed, Doubt, Event, JobConfig, Query, Refusal, Reply};
use self::roster::Roster;
use crate::consensus::Stored;
use crate::decide::{Founder, bootstrap};
use crate::names::some_of;
use crate::quorum::Quorum;
use crate::view::{Incarnation, Launch, Peer, View};

const HOST_LOOKS_EVERY: Duration = Duration::from_secs(1);
/// A live ring finds a store that has come back empty within this: a call that hangs, and the next.
const RING_FINDS_THE_STORE: Duration = Duration::from_secs(7);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A host that fails to answer this many times in a row has gone.
const ENROLMENTS_UNANSWERED: u32 = 3;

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
    orders: Orders,
    closed: Option<Closed>,
    /// The last view that we saw in the store. None of its members has taken us in.
    last_run: Option<LastRun>,
    /// Workers that are known to have ended, by a newcomer on their own machine.
    dead: BTreeSet<Incarnation>,
    is_waiting_out: bool,
    is_hosting: bool,
    roster: Roster,
    waiting_for: String,
    /// The store is what `waiting_for` blames.
    blames_store: bool,
    has_missed_store: bool,
    /// Until then, that the store holds no view may only mean that it has come back empty.
    doubts_store_until: Duration,
    /// Since when a full roster has found the store empty, or unable to vouch for its view.
    unvouched_since: Option<Duration>,
    is_machine_occupied: bool,
    most_present: usize,
    /// How long the store has been up at least, if nobody has said that it hides no run.
    new_store_age: Option<Duration>,
    has_outwaited_the_store: bool,
}

/// What the action under way is for.
enum State {
    Starting,
    ReadingView,
    /// Has the last run, which was in lockstep, noted its loss?
    CheckingForLoss,
    AskingMembers,
    ReadingHost,
    Enrolling(Enrolment),
    /// Is the worker that the host knows by our name still alive?
    CheckingName(Enrolment, Peer),
    /// The host at this version is gone, but perhaps because it has bootstrapped the job.
    CheckingForView(u64),
    ClaimingHost,
    ReadingNote,
    Challenging(Vec<Founder>),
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
            orders: Orders::default(),
            closed: None,
            last_run: None,
            dead: BTreeSet::new(),
            is_waiting_out: false,
            is_hosting: false,
            roster: Roster::default(),
            most_present: 1,
            new_store_age: None,
            has_outwaited_the_store: false,
            waiting_for: "the store does not answer".to_owned(),
            blames_store: true,
            has_missed_store: false,
            doubts_store_until: Duration::ZERO,
            unvouched_since: None,
            is_machine_occupied: false,
        }
    }

    /// `closed` is the last run of this job that our process has closed.
    pub fn after(self, orders: Orders, closed: Option<Closed>) -> Self {
        Self { orders, closed, ..self }
    }

    /// For a worker that found the job earlier in this `join`, and then found its members gone.
    pub fn again(self) -> Self {
        let why = "no member of the job answers any more, and no new run has formed; if workers \
                   that it evicted are still waiting, end them, and resume from a checkpoint";
        Self { waiting_for: why.to_owned(), blames_store: false, ..self }
    }

    /// For a worker that has already had to wait for the store.
    pub fn after_an_outage(self) -> Self {
        Self { has_missed_store: true, ..self }
    }

    /// Whether all have arrived, and only wait for the last run to be heard or given up.
    pub fn is_waiting_out(&self) -> bool {
        self.is_waiting_out
    }

    /// Whether we host a launch that waits for a run which its user will take for dead or absent.
    pub fn is_waiting_on_a_doubt(&self) -> bool {
        let may_be_walled = self.last_run.as_ref().is_some_and(LastRun::may_be_walled);
        self.is_hosting && self.is_waiting_out && (may_be_walled || self.new_store_age.is_some())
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
        is_idle && self.roster.len() >= self.quorum.workers && self.roster.last_run.is_none()
    }

    /// What to ask a member that opens a link to us. Its view admits us, and so a first view spreads
    /// from the host without a thousand reads of the store.
    pub fn join_query(&self) -> Query {
        Query::Join {
            config: self.config.digest(),
            quorum: self.quorum,
            closed: self.closed,
            launch: self.orders.launch,
        }
    }

    pub fn answer(&mut self, from: &Peer, query: Query, now: Duration) -> Reply {
        match query {
            Query::Enrol { launch, .. } if self.orders.launch.outdates(launch) => {
                Reply::Outdated(self.orders.launch)
            }
            Query::Enrol { launch, .. } if launch.outdates(self.orders.launch) => Reply::Later,
            Query::Enrol { config, quorum, .. }
                if self.is_hosting && (config, quorum) != (self.config.digest(), self.quorum) =>
            {
                let why =
                    "was refused, since its tensors or settings differ; its own error says how";
                self.roster.refuse(&from.name, format!("{} {why}", from.name), now);
                match config == self.config.digest() {
                    true => Reply::OtherQuorum(self.quorum),
                    false => Reply::OtherConfig(self.config.clone()),
                }
            }
            Query::Enrol { leftover, replaces, launch, dead, predecessor, .. }
                if self.is_hosting =>
            {
                self.roster.predecessors.insert(from.name.clone(), predecessor);
                self.dead.extend(dead);
                self.roster.restarts = self.roster.restarts.max(launch.restarts);
                self.roster.enrol(Founder { worker: from.clone(), leftover }, replaces, now)
            }
            _ => Reply::Later,
        }
    }

    /// Answers a worker that would enrol, but whose address leads nowhere. All go on waiting, since
    /// a port may be forwarded late, and say why.
    pub fn turn_away(&mut self, from: &Peer, now: Duration) -> Reply {
        if !self.is_hosting {
            return Reply::Later;
        }
        let (Peer { name, address, .. }, host) = (from, &self.me.worker.name);
        let why = format!(
            "{host} cannot reach {name} at {address}, so check its RINGSUM_LISTEN and \
             RINGSUM_ADVERTISE"
        );
        self.roster.refuse(name, why, now);
        self.roster.progress(now)
    }

    /// The driver has refused this worker before it could ask anything.
    pub fn note_refusal(&mut self, name: &str, why: String, now: Duration) {
        if self.is_hosting {
            self.roster.refuse(name, why, now);
        }
    }

    /// Whether it is of a last run that has ended, so that nothing which it says can matter.
    pub fn has_outlived_its_run(&self, peer: &Peer) -> bool {
        self.last_run.as_ref().is_some_and(|last| last.is_over(&self.orders) && last.lists(peer))
    }

    /// Call it before each `advance`. `has_ended` must be sure, and so cannot go by a refusal.
    pub fn look_for_a_death(&mut self, has_ended: impl Fn(&Peer) -> bool) {
        if let Some(last) = self.last_run.as_ref().filter(|_| self.dead_member().is_none()) {
            let mut members = last.view.members.iter().map(|member| &member.worker);
            self.dead.extend(members.find(|member| has_ended(member)).map(|it| it.incarnation));
        }
    }

    /// Call it before each `advance`, with whether a worker of this job is in a run on our machine.
    pub fn note_occupancy(&mut self, is_occupied: bool) {
        self.is_machine_occupied = is_occupied;
    }

    /// Call it before `advance` is given a store that is empty or doubted. `None` says that this
    /// store can hide no run, or none that could do harm.
    pub fn note_new_store(&mut self, age: Option<Duration>) {
        self.new_store_age = age;
    }

    /// Whether any run that the store hid has stopped by now, so that no later launch need wait.
    pub fn has_outwaited_the_store(&self) -> bool {
        self.has_outwaited_the_store
    }

    fn predecessor(&self) -> Predecessor {
        match self.orders.predecessor {
            _ if self.is_machine_occupied => Predecessor::MayLive,
            // Such a run outlives none of its members.
            Predecessor::Ended if self.orders.is_lockstep => Predecessor::Unknown,
            told => told,
        }
    }

    fn dead_member(&self) -> Option<Incarnation> {
        let members = self.last_run.iter().flat_map(|last| &last.view.members);
        members.map(|member| member.worker.incarnation).find(|it| self.dead.contains(it))
    }

    /// Takes what came of the last action, and returns the next.
    pub fn advance(&mut self, event: Event, now: Duration) -> Action {
        match (std::mem::replace(&mut self.state, State::Starting), event) {
            (_, Event::StoreUnreachable(why)) => {
                (self.waiting_for, self.blames_store, self.is_waiting_out) = (why, true, false);
                self.has_missed_store = true;
                Action::Wait(RETRY_AFTER)
            }
            (State::ReadingView, Event::View(view)) => {
                // A store that fails now and then must not put the start off for ever.
                if std::mem::take(&mut self.has_missed_store) && now >= self.doubts_store_until {
                    self.doubts_store_until = now + RING_FINDS_THE_STORE;
                }
                self.look_at(view, now)
            }
            (State::AskingMembers, Event::Reply(member, reply)) => {
                self.conclusion(member, reply).unwrap_or_else(|| self.hear(Heard::Closing, now))
            }
            (State::AskingMembers, Event::Gone) => self.hear(Heard::Refusals, now),
            (State::AskingMembers, Event::Ended) => self.hear(Heard::Ended, now),
            // A run in lockstep outlives none of its members.
            (State::AskingMembers, Event::SomeGone) if self.follows_lockstep() => {
                self.hear(Heard::Refusals, now)
            }
            (State::AskingMembers, _) => self.hear(Heard::Nothing, now),
            (State::CheckingForLoss, Event::Note(note)) => {
                self.read_note(note);
                self.ask_members(now)
            }
            (State::ReadingNote, Event::Note(note)) => self.judge_last_run(note, now),
            (State::ReadingHost, Event::Host { version, host }) => {
                let is_current = |(_, its): &_| !self.orders.launch.outdates(*its);
                let host = host.filter(is_current).map(|(host, _)| host);
                self.is_hosting = host.as_ref() == Some(&self.me.worker);
                match host {
                    Some(_) if self.is_hosting => self.host(now),
                    Some(host) if !self.written_off().is_some_and(|last| last.lists(&host)) => {
                        self.enrol(Enrolment { host, version, replaces: None, unanswered: 0 })
                    }
                    _ => self.claim_host(version),
                }
            }
            (State::Enrolling(enrolment), event) => self.stay_enrolled(enrolment, event),
            (State::CheckingName(_, bearer), Event::Reply(..)) => {
                Action::Finish(Err(Refusal::NameTaken(bearer)))
            }
            (State::CheckingName(enrolment, bearer), _) => {
                self.enrol(Enrolment { replaces: Some(bearer.incarnation), ..enrolment })
            }
            (State::CheckingForView(version), Event::View(view)) if self.is_unchanged(&view) => {
                self.claim_host(version)
            }
            (State::PreparingView(founders), Event::Stored(stored))
                if self.is_unchanged(&stored.view) =>
            {
                self.propose_view(&founders, &stored, now)
            }
            (State::Challenging(founders), Event::Challenged(stored, challenge))
                if self.is_unchanged(&stored.view) =>
            {
                if stored.view.is_none() || stored.may_be_rolled_back {
                    self.unvouched_since.get_or_insert(now);
                }
                let has_lost_a_member = self.dead_member().is_some();
                let last = self.last_run.as_mut().expect("only a run is challenged");
                last.has_lost_a_member = has_lost_a_member;
                last.note_challenge(challenge, now);
                if last.is_given_up(&self.orders) {
                    return self.propose_view(&founders, &stored, now);
                }
                let is_passing = !last.is_heard() && !last.reaches_the_store();
                let why = last.doubt(&self.orders);
                self.wait_in_doubt(Doubt { why, is_passing })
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

    /// A store that may have lost a run must not let its replacements begin sooner than one that
    /// holds it would. Meanwhile that run writes its view again, or its lease ends.
    fn doubt_of_a_forgotten_run(&mut self, now: Duration) -> Option<String> {
        let waited = now - *self.unvouched_since.get_or_insert(now);
        let (name, known) = self.roster.predecessors.iter().max_by_key(|(_, known)| **known)?;
        let (wait, sign) = match known {
            Predecessor::Unknown => return None,
            Predecessor::Ended => (RING_FINDS_THE_STORE, "is a restart"),
            Predecessor::MayLive => (
                Duration::MAX,
                "stands in for a silent host, or an earlier worker still runs on its machine",
            ),
        };
        let left = wait.min(self.orders.replace_after).saturating_sub(waited);
        (!left.is_zero()).then(|| {
            format!(
                "the store may have forgotten a run of this job, since {name} {sign}. A new run \
                 begins in {} s; if the last is gone for good, RINGSUM_REPLACE_AFTER=0 says so",
                left.as_secs()
            )
        })
    }

    /// A first launch cannot tell a new store from one that has lost a live run. Nor can a later one
    /// that lacks some workers, since those may be that run.
    fn doubt_of_a_new_store(&mut self, now: Duration) -> Option<String> {
        let Launch { generation, restarts, .. } = self.orders.launch;
        let is_short = self.roster.len() < self.quorum.workers;
        let age = self.new_store_age.filter(|_| (generation, restarts) == (0, 0) || is_short)?;
        let waited = age.max(now - *self.unvouched_since.get_or_insert(now));
        let left = self.orders.replace_after.saturating_sub(waited);
        self.has_outwaited_the_store = left.is_zero() && waited >= SILENT_FOR;
        (!left.is_zero()).then(|| {
            format!(
                "the store is new or has lost its data, so a run of this job may be going on that \
                 cannot reach it. A new run begins in {} s, when that would have stopped. If no job \
                 runs that began on an earlier store, run `ringsum init`, and it begins at once",
                left.as_secs()
            )
        })
    }

    fn propose_view(&mut self, founders: &[Founder], stored: &Stored, now: Duration) -> Action {
        let (version, restored) =
            (stored.version, stored.view.is_none() || stored.may_be_rolled_back);
        if restored
            && let Some(why) =
                self.doubt_of_a_new_store(now).or_else(|| self.doubt_of_a_forgotten_run(now))
        {
            return self.wait_in_doubt(Doubt { why, is_passing: true });
        }
        // A swap that seems to have failed may yet take effect, so no two share a run.
        self.run = self.run.wrapping_add(1);
        let Orders { launch, is_lockstep, .. } = self.orders;
        let last = stored.view.as_ref().or(self.last_run.as_ref().map(|it| &it.view));
        let first = bootstrap(founders, self.quorum, self.run).following(last.map(Arc::as_ref));
        let view = Arc::new(View { launch, is_lockstep, restored, ..first });
        self.then(State::ProposingView(view.clone()), Action::SwapView { version, view })
    }

    /// A run has not ended merely because the store has forgotten it.
    fn is_unchanged(&self, view: &Option<Arc<View>>) -> bool {
        let known = self.last_run.as_ref().map(|last| last.view.ring);
        view.as_ref().is_none_or(|view| Some(view.ring) == known)
    }

    fn look_at(&mut self, view: Option<Arc<View>>, now: Duration) -> Action {
        if std::mem::take(&mut self.blames_store) {
            self.waiting_for = "the store has answered, but no worker of the job has".to_owned();
        }
        if !self.is_unchanged(&view) {
            (self.last_run, self.roster.last_run) = (view.map(LastRun::new), None);
            self.unvouched_since = None;
        }
        let me = self.me.worker.incarnation;
        match &self.last_run {
            Some(last) if last.view.rank_of(me).is_some() => Action::Finish(Ok(last.view.clone())),
            _ if self.follows_lockstep() && self.written_off().is_none() => {
                self.then(State::CheckingForLoss, Action::ReadNote)
            }
            _ => self.ask_members(now),
        }
    }

    fn follows_lockstep(&self) -> bool {
        self.last_run.as_ref().is_some_and(|last| last.view.is_lockstep)
    }

    fn read_note(&mut self, note: RunNote) {
        if let Some(last) = self.last_run.as_mut().filter(|last| last.view.run == note.run) {
            last.note = note;
        }
    }

    fn ask_members(&mut self, now: Duration) -> Action {
        let me = self.me.worker.incarnation;
        // No answer could change that.
        if self.last_run.as_ref().is_some_and(|it| it.view.is_lockstep && it.is_over(&self.orders))
        {
            return self.read_host();
        }
        // Each round of calls to silent machines takes a whole timeout.
        if self.written_off().is_some_and(|last| last.was_silent_within(HOST_LOOKS_EVERY, now)) {
            return self.read_host();
        }
        match &mut self.last_run {
            Some(last) => {
                let members = last.next_round(me, self.is_hosting);
                self.then(State::AskingMembers, Action::Hedge(members, self.join_query()))
            }
            None => self.read_host(),
        }
    }

    /// The last run, if the launcher, the operator or the run itself has said that its silence is its end.
    fn written_off(&self) -> Option<&LastRun> {
        let last = self.last_run.as_ref()?;
        (last.is_over(&self.orders) || self.orders.replace_after.is_zero()).then_some(last)
    }

    fn hear(&mut self, heard: Heard, now: Duration) -> Action {
        self.last_run.iter_mut().for_each(|last| last.hear(heard, now));
        self.read_host()
    }

    /// Bootstraps the job if enough have arrived, and the last run has ended.
    fn judge_last_run(&mut self, note: RunNote, now: Duration) -> Action {
        self.read_note(note);
        if self.last_run.as_ref().is_some_and(|last| last.has_spent_the_name(&self.orders)) {
            return Action::Finish(Err(Refusal::Finished));
        }
        self.orders.launch.restarts = self.orders.launch.restarts.max(self.roster.restarts);
        if self.roster.len() < self.quorum.workers && !self.may_start_short(now) {
            return self.wait_for_more(now);
        }
        if self.last_run.as_ref().is_some_and(|last| last.has_finished_before_us(&self.orders)) {
            let why =
                "the job has finished without this worker, which its launcher will end".into();
            return self.wait_in_doubt(Doubt { why, is_passing: false });
        }
        if self.last_run.is_none() && now < self.doubts_store_until {
            let why = "the store was out of reach, and may have forgotten a running job".to_owned();
            return self.wait_in_doubt(Doubt { why, is_passing: true });
        }
        let founders = self.roster.founders();
        if self.last_run.as_ref().is_none_or(|last| last.has_ended(&self.orders)) {
            return self.then(State::PreparingView(founders), Action::ReadView);
        }
        self.then(State::Challenging(founders), Action::Challenge)
    }

    /// More than half, so that those who are missing could not begin a run as well.
    fn may_start_short(&self, now: Duration) -> bool {
        let (present, Quorum { workers, .. }) = (self.roster.len(), self.quorum);
        self.quorum.fixed_min().is_some_and(|least| present >= least.max(workers / 2 + 1))
            && self.roster.conflict.is_none()
            && self.roster.quiet_for(now) >= self.orders.starts_short_after
            && !self.last_run.as_ref().is_some_and(|it| it.was_closed_by(self.orders.launch))
    }

    fn wait_in_doubt(&mut self, doubt: Doubt) -> Action {
        self.note_doubt(doubt.clone());
        let is_first = self.roster.last_run.replace(doubt).is_none();
        Action::Wait(if is_first { Duration::ZERO } else { HOST_LOOKS_EVERY })
    }

    fn note_doubt(&mut self, Doubt { why, is_passing }: Doubt) {
        (self.waiting_for, self.is_waiting_out) = (why, is_passing);
    }

    /// The end of our search, if this reply is one.
    fn conclusion(&self, from: Peer, reply: Reply) -> Option<Action> {
        match reply {
            Reply::View(view) => Some(Action::Finish(Ok(view))),
            Reply::Outdated(launch) => Some(Action::Finish(Err(Refusal::Outdated(from, launch)))),
            Reply::OtherConfig(config) => {
                Some(Action::Finish(Err(Refusal::OtherConfig(from, config))))
            }
            Reply::OtherQuorum(theirs) => {
                Some(Action::Finish(Err(Refusal::OtherQuorum(from, theirs))))
            }
            _ => None,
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
        let (closed, replaces) = (self.closed, enrolment.replaces);
        let (launch, quorum) = (self.orders.launch, self.quorum);
        let (dead, predecessor) = (self.dead_member(), self.predecessor());
        let query =
            Query::Enrol { config, quorum, closed, launch, leftover, replaces, dead, predecessor };
        let call = Action::Call(enrolment.host.clone(), query);
        self.then(State::Enrolling(enrolment), call)
    }

    fn stay_enrolled(&mut self, mut enrolment: Enrolment, event: Event) -> Action {
        match event {
            Event::Waited if enrolment.unanswered < ENROLMENTS_UNANSWERED => self.enrol(enrolment),
            Event::Waited | Event::Gone => {
                self.then(State::CheckingForView(enrolment.version), Action::PeekView)
            }
            Event::Reply(host, Reply::Enrolled { present, conflict, given_up, last_run }) => {
                self.note_progress(present, conflict, &format!("{} has the list", host.name));
                last_run.into_iter().for_each(|doubt| self.note_doubt(doubt));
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
                    && let Some(finish) = self.conclusion(host, reply)
                {
                    return finish;
                }
                let Peer { name, address, .. } = &enrolment.host;
                self.waiting_for = format!(
                    "{name} hosts the rendezvous at {address}, which does not answer; check that \
                     workers can reach one another there, or set RINGSUM_ADVERTISE"
                );
                self.is_waiting_out = false;
                enrolment.unanswered += 1;
                self.then(State::Enrolling(enrolment), Action::Wait(RETRY_AFTER))
            }
        }
    }

    fn host(&mut self, now: Duration) -> Action {
        self.roster.drop_the_gone(&self.me.worker, enrol_every(self.quorum.workers), now);
        self.roster.enrol(self.me.clone(), None, now);
        self.roster.predecessors.insert(self.me.worker.name.clone(), self.predecessor());
        match self.last_run {
            Some(_) => self.then(State::ReadingNote, Action::ReadNote),
            None => self.judge_last_run(RunNote::default(), now),
        }
    }

    fn wait_for_more(&mut self, now: Duration) -> Action {
        let enrol_every = enrol_every(self.quorum.workers);
        self.roster.last_run = None;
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
        (self.most_present, self.is_waiting_out) = (self.most_present.max(present), false);
        let conflict = conflict.map(|conflict| format!(", and {conflict}")).unwrap_or_default();
        let workers = self.quorum.workers;
        let last = match &self.last_run {
            Some(last) if last.is_heard() => format!(", and {}", last.doubt(&self.orders)),
            Some(last) if last.has_finished_without(&self.me.worker.name) => {
                "; the job's last run has finished without this worker, so if this is its restart, \
                 there is nothing left to do"
                    .to_owned()
            }
            _ => String::new(),
        };
        self.waiting_for =
            format!("only {present} of {workers} workers have arrived ({who}){conflict}{last}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decide::tests::candidate;

    /// When a lone newcomer replaces a run that stays silent.
    fn replacement(store_forgets_at: Duration) -> Duration {
        let quorum = Quorum::at_least(1, 1);
        let [old, me] = [0, 1].map(|id| candidate("a", id, &[]).worker);
        let last = Arc::new(bootstrap(&[old.into()], quorum, 1));
        let note = RunNote { run: 1, ..RunNote::default() };
        let mut rendezvous = Rendezvous::new(me.clone().into(), quorum, JobConfig([].into()), 7);
        let (mut event, mut now) = (Event::Waited, Duration::ZERO);
        loop {
            let remembers = now < store_forgets_at;
            let view = remembers.then(|| last.clone());
            let stored = Stored { version: 0, view, may_be_rolled_back: false, empty_for: None };
            event = match rendezvous.advance(event, now) {
                Action::PeekView => Event::View(stored.view),
                Action::ReadView => Event::Stored(stored),
                Action::Challenge => Event::Challenged(stored, remembers.into()),
                Action::ReadHost => {
                    Event::Host { version: 0, host: Some((me.clone(), Default::default())) }
                }
                Action::ReadNote if remembers => Event::Note(note.clone()),
                Action::ReadNote => Event::Note(RunNote::default()),
                Action::SwapView { .. } => return now,
                Action::Wait(time) => {
                    now += time;
                    Event::Waited
                }
                _ => Event::Silent,
            };
        }
    }

    /// How many timeouts a lone requeued worker waits for, if all its last run's machines are silent.
    fn timeouts_of_a_requeue(was_host_restarted: bool) -> u32 {
        let quorum = Quorum::at_least(1, 1);
        let [first, old, me] = [0, 1, 2].map(|id| candidate("a", id, &[]).worker);
        let view = Some(Arc::new(bootstrap(&[old.clone().into()], quorum, 1)));
        let mut host = Some((if was_host_restarted { first } else { old }, Default::default()));
        let mut orders = Orders::default();
        orders.launch.generation += 1;
        let mut rendezvous =
            Rendezvous::new(me.clone().into(), quorum, JobConfig([].into()), 7).after(orders, None);
        let (mut event, mut timeouts) = (Event::Waited, 0);
        loop {
            event = match rendezvous.advance(event, timeouts * Duration::from_secs(3)) {
                Action::PeekView => Event::View(view.clone()),
                Action::ReadHost => Event::Host { version: 0, host: host.clone() },
                Action::SwapHost { .. } => {
                    Event::Swapped(host.replace((me.clone(), orders.launch)).is_some())
                }
                Action::ReadNote => Event::Note(RunNote::default()),
                Action::Wait(_) => Event::Waited,
                Action::Call(..) | Action::Hedge(..) => {
                    timeouts += 1;
                    Event::Silent
                }
                _ => return timeouts,
            };
        }
    }

    #[test]
    fn a_requeued_job_calls_its_silent_machines_once() {
        assert_eq!(timeouts_of_a_requeue(false), 1);
    }

    #[test]
    fn a_requeued_job_does_not_wait_for_the_host_of_an_earlier_generation() {
        assert_eq!(timeouts_of_a_requeue(true), 1, "it has waited for that host");
    }

    #[test]
    fn a_store_that_has_answered_is_not_blamed() {
        let (quorum, me) = (Quorum::at_least(1, 1), candidate("a", 0, &[]).worker);
        let mut rendezvous = Rendezvous::new(me.into(), quorum, JobConfig([].into()), 7);
        rendezvous.advance(Event::Waited, Duration::ZERO);
        assert_eq!(rendezvous.waiting_for(), "the store does not answer");
        rendezvous.advance(Event::View(None), Duration::ZERO);
        assert_ne!(rendezvous.waiting_for(), "the store does not answer");
    }

    #[test]
    fn a_store_that_has_come_back_is_not_blamed() {
        let (quorum, me) = (Quorum::at_least(1, 1), candidate("a", 0, &[]).worker);
        let mut rendezvous = Rendezvous::new(me.into(), quorum, JobConfig([].into()), 7);
        for event in [Event::StoreUnreachable("down".into()), Event::Waited, Event::View(None)] {
            rendezvous.advance(event, Duration::ZERO);
        }
        assert_ne!(rendezvous.waiting_for(), "down");
    }

    /// When a lone newcomer begins a run on an empty store, which `is_down` at times.
    fn beginning(is_down: impl Fn(Duration) -> bool) -> Duration {
        let (quorum, me) = (Quorum::at_least(1, 1), candidate("a", 0, &[]).worker);
        let mut rendezvous = Rendezvous::new(me.clone().into(), quorum, JobConfig([].into()), 7);
        let (mut event, mut now) = (Event::Waited, Duration::ZERO);
        loop {
            event = match rendezvous.advance(event, now) {
                Action::Wait(time) => {
                    now += time;
                    Event::Waited
                }
                _ if is_down(now) => Event::StoreUnreachable("down".into()),
                Action::PeekView => Event::View(None),
                Action::ReadHost => {
                    Event::Host { version: 0, host: Some((me.clone(), Default::default())) }
                }
                _ => return now,
            };
        }
    }

    #[test]
    fn newcomers_give_a_live_ring_time_to_find_a_store_that_has_come_back() {
        let minute = Duration::from_secs(60);
        assert_eq!(beginning(|_| false), Duration::ZERO);
        assert_eq!(beginning(|now| now < minute), minute + RING_FINDS_THE_STORE);
        assert!(beginning(|now| now < minute && now.as_secs() % 5 == 0) < minute);
    }

    /// When a lone newcomer begins a run on a store that is empty, or old and holds a finished run.
    fn start_of(predecessor: Predecessor, is_occupied: bool, is_old: bool) -> Duration {
        let quorum = Quorum::at_least(1, 1);
        let [old, me] = [0, 1].map(|id| candidate("a", id, &[]).worker);
        let note = RunNote { run: 1, closed: vec![old.incarnation], ..RunNote::default() };
        let view = is_old.then(|| Arc::new(bootstrap(&[old.into()], quorum, 1)));
        let stored = Stored { version: 0, view, may_be_rolled_back: is_old, empty_for: None };
        let mut rendezvous = Rendezvous::new(me.clone().into(), quorum, JobConfig([].into()), 7)
            .after(Orders { predecessor, ..Orders::default() }, None);
        rendezvous.note_occupancy(is_occupied);
        let (mut event, mut now) = (Event::Waited, Duration::ZERO);
        loop {
            event = match rendezvous.advance(event, now) {
                Action::PeekView => Event::View(stored.view.clone()),
                Action::ReadView => Event::Stored(stored.clone()),
                Action::ReadNote => Event::Note(note.clone()),
                Action::ReadHost => {
                    Event::Host { version: 0, host: Some((me.clone(), Default::default())) }
                }
                Action::SwapView { .. } => return now,
                Action::Wait(time) => {
                    now += time;
                    Event::Waited
                }
                _ => Event::Gone,
            };
        }
    }

    #[test]
    fn known_replacements_wait_for_a_run_that_the_store_may_have_lost() {
        for is_old in [false, true] {
            assert_eq!(start_of(Predecessor::Unknown, false, is_old), Duration::ZERO);
            assert_eq!(start_of(Predecessor::Ended, false, is_old), RING_FINDS_THE_STORE);
            assert_eq!(start_of(Predecessor::MayLive, false, is_old), SILENT_FOR);
            assert_eq!(start_of(Predecessor::Unknown, true, is_old), SILENT_FOR);
        }
    }

    #[test]
    fn newcomers_go_on_waiting_for_a_silent_run_when_the_store_forgets_it() {
        let minute = Duration::from_secs(60);
        assert_eq!(replacement(Duration::MAX), SILENT_FOR);
        assert_eq!(replacement(minute), SILENT_FOR);
    }
}
