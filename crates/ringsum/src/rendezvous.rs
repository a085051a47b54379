//! Drives the protocol's [`Rendezvous`] over sockets and the store, until this worker has a view.

use std::cell::Cell;
use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use ringsum_protocol::rendezvous::{
    Action, Event, Orders, Query, Refusal, Rendezvous, Reply, enrol_every,
};
use ringsum_protocol::{Founder, Peer, Stored, View};
use ringsum_secure::{random, socket_of};
use ringsum_store::{StoreError, route_to};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::Level;
use crate::config::Config;
use crate::finished;
use crate::job_config::JobConfig;
use crate::net::{
    Acceptor, DialError, Identity, Inbound, Patience, Purpose, has_ended_here, has_ended_on,
};
use crate::node::Parts;
use crate::occupancy;
use crate::orders;
use crate::registry::Registry;
use crate::rpc::{Request, Response, RpcClient, answer, first_response, next_request};
use crate::status::RendezvousStatus;

const REMIND_EVERY: Duration = Duration::from_secs(10);
/// Less than a caller waits for its answer. It is tried again whenever it enrols.
const CALL_BACK_WITHIN: Duration = Duration::from_millis(700);
const FAILURE_IS_NEWS_FOR: Duration = Duration::from_secs(2);
const COUNT_EVERY: Duration = Duration::from_millis(250);

/// Returns the job's view, and the members that have already opened links to us. If it fails for
/// an address that we chose ourselves, it gives a `better_ip`.
pub async fn find_job(
    parts: &mut Parts,
    deadline: Instant,
    was_gone: bool,
    has_missed_store: bool,
    better_ip: &Cell<Option<IpAddr>>,
) -> Result<(Arc<View>, Vec<Inbound>), Error> {
    let Parts { config, workspace, rpc, registry, acceptor } = parts;
    let (worker, leftover) = (rpc.identity.me.clone(), workspace.residual.leftover(|_| true));
    let (me, job_config) = (Founder { worker, leftover }, JobConfig::of(config).encoded());
    // Participants that gave up on a busy host and dialled again would only make it busier.
    let dial_timeout = config.dial_timeout().max(enrol_every(config.quorum.workers));
    let (launch, is_lockstep) = (config.launch, config.lockstep.is_some());
    let start = (!config.rejoins).then_some(config.start);
    // Just before the wait would fail. One that comes later needs a copy of the model.
    let starts_short_after = config.join_timeout / 4 * 3;
    let rendezvous = Rendezvous::new(me, config.quorum, job_config, random()).after(
        Orders { launch, is_lockstep, start, starts_short_after, ..orders::from_env()? },
        finished::last_closed(config),
    );
    let rendezvous = if was_gone { rendezvous.again() } else { rendezvous };
    let rendezvous = if has_missed_store { rendezvous.after_an_outage() } else { rendezvous };
    let driver = Driver {
        config,
        registry,
        rpc: RpcClient::new(Identity {
            patience: Patience::new(dial_timeout),
            ..rpc.identity.clone()
        }),
        rendezvous: Mutex::new(rendezvous),
        due: Notify::new(),
        epoch: Instant::now(),
        better_ip,
        store_failure: Mutex::default(),
        silent: Mutex::default(),
        conflict: Mutex::default(),
    };
    let mut links = Vec::new();
    let view = tokio::select! {
        view = driver.search() => view?,
        view = driver.accept(acceptor, &mut links) => view,
        never = driver.remind() => match never {},
        () = driver.run_out_of_time(deadline) => {
            return Err(Error::join_timed_out(&config.job, config.join_timeout, &driver.waiting_for()));
        }
    };
    registry.note_joined();
    Ok((view, links))
}

/// For the end of an error that a wrong address could explain.
pub fn must_be_dialled(ours: SocketAddr) -> String {
    format!("the others must be able to dial this worker at {ours} (see RINGSUM_LISTEN)")
}

struct Driver<'a> {
    config: &'a Config,
    registry: &'a Registry,
    rpc: RpcClient,
    rendezvous: Mutex<Rendezvous>,
    /// Cuts a wait short.
    due: Notify,
    epoch: Instant,
    better_ip: &'a Cell<Option<IpAddr>>,
    /// The latest. A full etcd answers reads in between.
    store_failure: Mutex<Option<(String, Instant)>>,
    /// The last worker that did not answer. A host that is replaced for that is seen no more.
    silent: Mutex<Option<Peer>>,
    /// Why the last host that answered had refused a worker. That host may give up before we do.
    conflict: Mutex<Option<String>>,
}

impl Driver<'_> {
    async fn search(&self) -> Result<Arc<View>, Error> {
        let (registry, mut event) = (self.registry, Event::Waited);
        let (mut has_warned, mut is_admitted) = (false, false);
        loop {
            self.rendezvous.lock().look_for_a_death(|member| self.has_ended(member));
            self.rendezvous.lock().note_occupancy(occupancy::is_held(self.config));
            let action = self.rendezvous.lock().advance(event, self.epoch.elapsed());
            if !has_warned && self.rendezvous.lock().is_waiting_on_a_doubt() {
                has_warned = true;
                self.warn();
            }
            let outcome = match action {
                // Each search begins with this action, and so does each try after an outage.
                Action::PeekView if !is_admitted => {
                    match finished::bars(self.config, &registry.store).await {
                        Ok(true) => return Err(self.explain(Refusal::Finished)),
                        Ok(false) => {
                            is_admitted = true;
                            registry.peek_view().await.map(Event::View)
                        }
                        Err(error) => Err(error),
                    }
                }
                Action::PeekView => registry.peek_view().await.map(Event::View),
                Action::ReadView => self.read_view().await,
                Action::Challenge => self.challenge().await,
                Action::SwapView { version, view } => {
                    if self.rendezvous.lock().has_outwaited_the_store() {
                        _ = registry.store.init().await;
                    }
                    registry.swap_view(version, &view).await.map(Event::Swapped)
                }
                Action::ReadNote => registry.note().await.map(Event::Note),
                Action::ReadHost => {
                    registry.host().await.map(|(version, host)| Event::Host { version, host })
                }
                Action::SwapHost { version } => {
                    registry.swap_host(version, &self.rpc.identity.me).await.map(Event::Swapped)
                }
                Action::Call(peer, query) => Ok(self.call(&peer, query).await?),
                Action::Hedge(peers, query) => Ok(self.hedge(&peers, query).await?),
                Action::Wait(duration) => {
                    // The host cannot keep a connection open for each of a thousand.
                    self.rpc.hang_up();
                    _ = timeout(duration, self.due.notified()).await;
                    Ok(Event::Waited)
                }
                Action::Finish(found) => return found.map_err(|refusal| self.explain(refusal)),
            };
            event = match outcome {
                Ok(event) => event,
                Err(StoreError::Unreachable(why)) => {
                    *self.store_failure.lock() = Some((why.clone(), Instant::now()));
                    Event::StoreUnreachable(why)
                }
                Err(error) => return Err(Error::Join(error.to_string())),
            };
        }
    }

    async fn read_view(&self) -> Result<Event, StoreError> {
        let stored = self.registry.view().await?;
        self.judge_the_store(&stored).await?;
        Ok(Event::Stored(stored))
    }

    async fn challenge(&self) -> Result<Event, StoreError> {
        let (stored, challenge) = self.registry.challenge().await?;
        self.judge_the_store(&stored).await?;
        Ok(Event::Challenged(stored, challenge))
    }

    /// A `Job` needs no such care, since its folder admits only one run.
    async fn judge_the_store(&self, stored: &Stored) -> Result<(), StoreError> {
        let may_hide_a_run = stored.view.is_none() || stored.may_be_rolled_back;
        let age = match may_hide_a_run && self.config.desk.is_none() {
            true => self.registry.store.age_without_init().await?,
            false => None,
        };
        self.rendezvous.lock().note_new_store(age);
        Ok(())
    }

    /// Another release's view names no machines, so its addresses stand for them.
    fn has_ended(&self, member: &Peer) -> bool {
        let me = &self.rpc.identity.me;
        let (ours, theirs) = (me.address.ip(), member.address.ip());
        let has_our_address = ours == theirs || ours.is_loopback() && theirs.is_loopback();
        let machine = match member.machine {
            0 if has_our_address => me.machine,
            named => named,
        };
        has_ended_on(me.machine, machine, member.incarnation)
    }

    /// Each worker that arrives puts the deadline off, and so does the wait for a silent run.
    async fn run_out_of_time(&self, mut deadline: Instant) {
        let most_present = || self.rendezvous.lock().most_present();
        let mut known = most_present();
        while Instant::now() < deadline {
            tokio::time::sleep_until(deadline.min(Instant::now() + COUNT_EVERY).into()).await;
            let is_waiting_out = self.rendezvous.lock().is_waiting_out();
            if std::mem::replace(&mut known, most_present()) < known || is_waiting_out {
                deadline = Instant::now() + self.config.join_timeout;
            }
        }
    }

    async fn call(&self, peer: &Peer, query: Query) -> Result<Event, Error> {
        self.check_own_address(peer).await?;
        match self.rpc.call(peer, &Request::Rendezvous(query)).await {
            Ok(Response::Rendezvous(reply)) => {
                self.has_heard(peer);
                if let Reply::Enrolled { conflict, .. } = &reply {
                    self.conflict.lock().clone_from(conflict);
                }
                Ok(Event::Reply(peer.clone(), reply))
            }
            Ok(_) => Ok(Event::Silent),
            Err(DialError::Silent) => {
                *self.silent.lock() = Some(peer.clone());
                Ok(Event::Silent)
            }
            Err(DialError::Gone) => Ok(Event::Gone),
            Err(DialError::Release(_)) if self.rendezvous.lock().has_outlived_its_run(peer) => {
                Ok(Event::Silent)
            }
            Err(DialError::Release(other)) => Err(self.refused(other.refusal(&self.config.name))),
        }
    }

    fn has_heard(&self, peer: &Peer) {
        self.silent.lock().take_if(|silent| silent.name == peer.name);
    }

    /// A worker on the store's machine is often led there by loopback, as Debian does for a
    /// machine's own name. That shows to be wrong when it meets a worker on another machine.
    async fn check_own_address(&self, peer: &Peer) -> Result<(), Error> {
        let (ours, told) =
            (self.rpc.identity.me.address, self.config.advertise.or(self.config.listen));
        if ours.ip().is_loopback()
            && told.is_none_or(|told| told.ip().is_unspecified())
            && let Ok(ip) = route_to(peer.address)
            && !ip.is_loopback()
            && ip != peer.address.ip()
            && self.rpc.reaches(peer).await
        {
            self.better_ip.set(Some(ip));
            return Err(self.refused(format!("{} cannot dial {ours}", peer.name)));
        }
        Ok(())
    }

    /// Tries the caller's address, unless that is where it calls from.
    async fn can_call_back(&self, caller: &Inbound) -> bool {
        let from = socket_of(&caller.stream).peer_addr().map(|it| it.ip().to_canonical());
        from.is_ok_and(|from| from == caller.worker.address.ip())
            || timeout(CALL_BACK_WITHIN, self.rpc.reaches(&caller.worker)).await == Ok(true)
    }

    async fn hedge(&self, peers: &[Peer], query: Query) -> Result<Event, Error> {
        if peers.iter().all(has_ended_here) {
            return Ok(Event::Ended);
        }
        let (query, gone) = (&query, &AtomicUsize::new(0));
        let first = first_response(peers.iter().collect(), |peer| async move {
            match self.call(peer, query.clone()).await {
                Ok(Event::Gone) => {
                    gone.fetch_add(1, Relaxed);
                    None
                }
                Ok(Event::Reply(_, Reply::Later) | Event::Silent) => None,
                outcome => Some(outcome),
            }
        });
        let unanswered = || match gone.load(Relaxed) {
            all if all == peers.len() => Event::Gone,
            0 => Event::Silent,
            _ => Event::SomeGone,
        };
        first.await.unwrap_or_else(|| Ok(unanswered()))
    }

    /// Answers requests, and keeps `links` for later. Ends if one of those brings us a view.
    async fn accept(&self, acceptor: &mut Acceptor, links: &mut Vec<Inbound>) -> Arc<View> {
        let (mut serving, mut asking) = (FuturesUnordered::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                inbound = acceptor.next() => match inbound {
                    Ok(inbound) if inbound.purpose == Purpose::Link => {
                        let (member, query) =
                            (inbound.worker.clone(), self.rendezvous.lock().join_query());
                        if asking.is_empty() {
                            asking.push(async move { self.call(&member, query).await });
                        }
                        links.push(inbound);
                    }
                    Ok(inbound) => serving.push(self.serve(inbound)),
                    Err(other) => {
                        let why = other.refusal(&self.config.name);
                        self.config.log.say(Level::Warning, why.clone());
                        self.rendezvous.lock().note_refusal(&other.name, why, self.epoch.elapsed());
                    }
                },
                Some(_) = serving.next() => {}
                Some(asked) = asking.next() => {
                    if let Ok(Event::Reply(_, Reply::View(view))) = asked {
                        return view;
                    }
                }
            }
        }
    }

    /// Ends when the caller has gone.
    async fn serve(&self, mut caller: Inbound) -> Option<()> {
        loop {
            let response = match next_request(&mut caller.stream).await? {
                Request::Rendezvous(Query::Enrol { .. }) if !self.can_call_back(&caller).await => {
                    let now = self.epoch.elapsed();
                    Response::Rendezvous(self.rendezvous.lock().turn_away(&caller.worker, now))
                }
                Request::Rendezvous(query) => {
                    self.has_heard(&caller.worker);
                    let now = self.epoch.elapsed();
                    Response::Rendezvous(self.rendezvous.lock().answer(&caller.worker, query, now))
                }
                Request::Status => {
                    let (workers, roster) =
                        (self.config.quorum.workers, self.rendezvous.lock().roster());
                    roster.map_or(Response::Later, |(present, conflict)| {
                        Response::Roster(RendezvousStatus { workers, present, conflict })
                    })
                }
                _ => Response::Later,
            };
            answer(&mut caller.stream, &response).await?;
            if self.rendezvous.lock().is_due() {
                self.due.notify_one();
            }
        }
    }

    fn explain(&self, refusal: Refusal) -> Error {
        match refusal {
            Refusal::NameTaken(bearer) => Error::name_taken(&bearer),
            Refusal::OtherConfig(other, theirs) => {
                self.refused(JobConfig::of(self.config).differences(&theirs, &other.name))
            }
            Refusal::OtherQuorum(other, theirs) => {
                self.refused(self.config.quorum.difference(theirs, &other.name))
            }
            Refusal::Outdated(other, theirs) => self.refused(format!(
                "it is of generation {}, and the job has since been started again: {} is of \
                 generation {}. End this worker, or give it that RINGSUM_GENERATION if it is new",
                self.config.launch.generation, other.name, theirs.generation
            )),
            Refusal::Finished => Error::NameSpent(format!(
                "{} cannot join job '{}': this launch has finished that job, and a name serves one \
                 job. Give each of a script's jobs its own job=, and have a restart skip those that \
                 are done. To run it again, give all workers a larger RINGSUM_GENERATION. To return \
                 to it, give rejoin=True or RINGSUM_REJOIN=1",
                self.config.name, self.config.job
            )),
            Refusal::Conflict(why) => self.refused(why),
        }
    }

    fn refused(&self, why: String) -> Error {
        Error::Join(format!("{} cannot join job '{}': {why}", self.config.name, self.config.job))
    }

    fn waiting_for(&self) -> String {
        let mut why = self.rendezvous.lock().waiting_for().to_owned();
        if let Some((failure, at)) = &*self.store_failure.lock()
            && at.elapsed() < FAILURE_IS_NEWS_FOR
            && *failure != why
        {
            why += &format!("; just before, {failure}");
        }
        if let Some(conflict) = self.conflict.lock().as_ref().filter(|it| !why.contains(*it)) {
            why += &format!("; earlier, {conflict}");
        }
        if self.registry.follows_another_secret() {
            why += "; the job's last run had a different secret, so check this RINGSUM_SECRET";
        }
        if let Some(Peer { name, address, .. }) = &*self.silent.lock()
            && !why.contains(&address.to_string())
        {
            why += &format!("; {name} did not answer at {address}");
        }
        let ours = self.rpc.identity.me.address;
        if !ours.ip().is_loopback() {
            why += &format!("; {}", must_be_dialled(ours));
        } else if !self.config.coordinator.contains(&ours.ip().to_string()) {
            why += &format!("; this worker's address is {ours}, which no other machine can dial");
        }
        why
    }

    async fn remind(&self) -> Infallible {
        loop {
            sleep(REMIND_EVERY).await;
            self.warn();
        }
    }

    fn warn(&self) {
        self.config.log.say(Level::Warning, format!("waiting to join: {}", self.waiting_for()));
    }
}
