//! Finding the job: its members if it is running, or else the other workers that wait to bootstrap
//! it.
//!
//! The first to arrive puts its address in the store and hosts the rendezvous. The rest enrol with
//! it, so the store sees a couple of reads from each worker, and one view. If the host goes, the
//! first to notice takes over.

mod roster;
mod server;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ringsum_protocol::{Peer, View, bootstrap};
use ringsum_secure::random;
use ringsum_store::StoreError;
use tokio::time::{sleep, timeout};

use self::roster::Roster;
use self::server::RendezvousServer;
use crate::config::Config;
use crate::error::Error;
use crate::job_config::JobConfig;
use crate::log::{Level, some_of};
use crate::net::{DialError, Identity, Inbound};
use crate::node::Parts;
use crate::registry::Registry;
use crate::rpc::{Request, Response, RpcClient, first_response, shuffled};

const HOST_LOOKS_EVERY: Duration = Duration::from_secs(1);
const REMIND_EVERY: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A host that fails to answer this many times in a row has gone.
const ENROLMENTS_UNANSWERED: u32 = 3;
/// How many members of the last ring must fail to answer before the job is taken for ended. Every
/// worker of the new job finds the same of its own few.
const MEMBERS_TRIED: usize = 16;

/// Each enrolment costs the host a handshake, and it is spared more than a hundred a second.
fn enrol_every(workers: usize) -> Duration {
    Duration::from_millis(10 * workers as u64).max(Duration::from_secs(2))
}

fn is_same_ring(a: &Option<Arc<View>>, b: &Option<Arc<View>>) -> bool {
    a.as_ref().map(|view| view.ring) == b.as_ref().map(|view| view.ring)
}

/// Returns the job's view, and the members that have already opened links to us.
pub async fn find_job(
    parts: &mut Parts,
    deadline: Instant,
) -> Result<(Arc<View>, Vec<Inbound>), Error> {
    let Parts { config, workspace, rpc, registry, acceptor } = parts;
    let job_config = JobConfig::of(config);
    let enrol_every = enrol_every(config.quorum.workers);
    // Participants that gave up on a busy host and dialled again would only make it busier.
    let dial_timeout = rpc.identity.dial_timeout.max(enrol_every);
    let rendezvous = Rendezvous {
        config,
        rpc,
        host_rpc: RpcClient::new(Identity { dial_timeout, ..rpc.identity.clone() }),
        enrol_every,
        registry,
        leftover: workspace.residual.leftover(|_| true),
        fingerprint: job_config.fingerprint(),
        server: RendezvousServer::new(Roster::new(job_config), config.quorum.workers),
        waiting_for: Mutex::new(format!(
            "the coordinator at {} does not answer",
            config.coordinator
        )),
    };
    let view = tokio::select! {
        view = rendezvous.search() => view?,
        view = rendezvous.server.hear_from_members(rpc) => view,
        never = rendezvous.server.accept_connections(acceptor) => match never {},
        never = rendezvous.remind() => match never {},
        () = tokio::time::sleep_until(deadline.into()) => {
            return Err(config.join_timed_out(&rendezvous.waiting_for.lock()));
        }
    };
    rpc.hang_up();
    Ok((view, rendezvous.server.take_links()))
}

struct Rendezvous<'a> {
    config: &'a Config,
    rpc: &'a RpcClient,
    host_rpc: RpcClient,
    enrol_every: Duration,
    registry: &'a Registry,
    leftover: f64,
    fingerprint: u64,
    server: Arc<RendezvousServer>,
    waiting_for: Mutex<String>,
}

/// What became of one round of looking.
enum Setback {
    Retry(String),
    Refused(Error),
}

impl From<StoreError> for Setback {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Unreachable(why) => Self::Retry(why),
            other => Self::Refused(Error::Join(other.to_string())),
        }
    }
}

impl Rendezvous<'_> {
    async fn search(&self) -> Result<Arc<View>, Error> {
        loop {
            match self.look().await {
                Ok(Some(view)) => return Ok(view),
                Ok(None) => {}
                Err(Setback::Refused(error)) => return Err(error),
                Err(Setback::Retry(why)) => {
                    *self.waiting_for.lock() = why;
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    async fn look(&self) -> Result<Option<Arc<View>>, Setback> {
        let me = &self.rpc.identity.me;
        let stored = self.registry.peek_view().await?;
        if let Some(view) = &stored {
            if view.rank_of(me.incarnation).is_some() {
                return Ok(stored);
            }
            let members = shuffled(view, me).into_iter().take(MEMBERS_TRIED).collect();
            if let Some(joined) = first_response(members, |member| self.join(member)).await {
                return joined.map(Some);
            }
        }
        let (version, host) = self.registry.host().await?;
        self.server.roster.lock().hosting = host.as_ref() == Some(me);
        match host {
            Some(host) if host == *me => return self.host(stored).await,
            Some(host) => {
                if let Some(view) = self.wait_with(&host).await? {
                    return Ok(Some(view));
                }
                // The host may have left because the job has been bootstrapped.
                if !is_same_ring(&self.registry.peek_view().await?, &stored) {
                    return Ok(None);
                }
            }
            None => {}
        }
        self.server.roster.lock().hosting = true;
        self.registry.swap_host(version, me).await?;
        Ok(None)
    }

    /// Asks a member of a running job whether we belong in it. `None` if it does not say.
    async fn join(&self, member: &Peer) -> Option<Result<Arc<View>, Setback>> {
        match self.rpc.call(member, &Request::Join { fingerprint: self.fingerprint }).await {
            Ok(Response::View(view)) => Some(Ok(view)),
            Ok(Response::OtherConfig(job_config)) => Some(Err(self.differs(&job_config, member))),
            Err(error @ DialError::Version(_)) => {
                Some(Err(self.refused(format!("{}: {error}", member.name))))
            }
            _ => None,
        }
    }

    /// Stays enrolled until the job is bootstrapped, or the host is gone.
    async fn wait_with(&self, host: &Peer) -> Result<Option<Arc<View>>, Setback> {
        let (mut replaces, mut unanswered) = (None, 0);
        while unanswered < ENROLMENTS_UNANSWERED {
            let request =
                Request::Enrol { leftover: self.leftover, fingerprint: self.fingerprint, replaces };
            match self.host_rpc.call(host, &request).await {
                Ok(Response::Enrolled { present, conflict, given_up }) => {
                    self.note_progress(
                        present,
                        conflict,
                        given_up,
                        &format!("{} has the list", host.name),
                    )?;
                    unanswered = 0;
                    self.host_rpc.hang_up();
                    sleep(self.enrol_every).await;
                }
                Ok(Response::NameTaken(bearer)) if self.rpc.reaches(&bearer).await => {
                    return Err(Setback::Refused(Error::name_taken(&bearer)));
                }
                Ok(Response::NameTaken(bearer)) => replaces = Some(bearer.incarnation),
                Ok(Response::OtherConfig(job_config)) => {
                    return Err(self.differs(&job_config, host));
                }
                Ok(Response::View(_)) => return self.join(host).await.transpose(),
                Err(error @ DialError::Version(_)) => {
                    return Err(self.refused(format!("{}: {error}", host.name)));
                }
                Err(DialError::Gone) => break,
                Ok(_) | Err(DialError::Silent) => {
                    *self.waiting_for.lock() = format!(
                        "{} is in the rendezvous at {}, which does not answer; check that workers \
                         can reach one another there, or set RINGSUM_ADVERTISE",
                        host.name, host.address
                    );
                    unanswered += 1;
                    sleep(RETRY_AFTER).await;
                }
            }
        }
        Ok(None)
    }

    /// Waits a while for the roster to fill, and bootstraps the job if it does. No member of the
    /// `previous` ring has answered.
    async fn host(&self, previous: Option<Arc<View>>) -> Result<Option<Arc<View>>, Setback> {
        let (me, quorum) = (&self.rpc.identity.me, self.config.quorum);
        let (enrolled, founders) = {
            let mut roster = self.server.roster.lock();
            roster.drop_the_gone(me, self.enrol_every);
            let enrolled = roster.enrol(me, self.leftover, self.fingerprint, None);
            (enrolled, roster.founders())
        };
        if founders.len() >= quorum.workers {
            let stored = self.registry.view().await?;
            if !is_same_ring(&stored.view, &previous) {
                return Ok(None);
            }
            let view = bootstrap(&founders, quorum, random());
            let won = self.registry.swap_view(stored.version, &view).await?;
            return Ok(won.then(|| Arc::new(view)));
        }
        if let Response::Enrolled { present, conflict, given_up } = enrolled {
            let names = Vec::from_iter(founders.iter().map(|c| c.worker.name.as_str()));
            if given_up {
                // Long enough for every participant to hear why.
                sleep(self.enrol_every + RETRY_AFTER).await;
            }
            self.note_progress(present, conflict, given_up, &some_of(&names))?;
        }
        _ = timeout(HOST_LOOKS_EVERY, self.server.full.notified()).await;
        Ok(None)
    }

    fn note_progress(
        &self,
        present: usize,
        conflict: Option<String>,
        given_up: bool,
        who: &str,
    ) -> Result<(), Setback> {
        let conflict = conflict.map(|conflict| format!(", and {conflict}")).unwrap_or_default();
        let workers = self.config.quorum.workers;
        let why = format!("only {present} of {workers} workers have arrived ({who}){conflict}");
        *self.waiting_for.lock() = why.clone();
        if given_up { Err(self.refused(why)) } else { Ok(()) }
    }

    fn differs(&self, theirs: &JobConfig, other: &Peer) -> Setback {
        self.refused(JobConfig::of(self.config).differences(theirs, &other.name))
    }

    fn refused(&self, why: String) -> Setback {
        Setback::Refused(Error::Join(format!(
            "{} cannot join job '{}': {why}",
            self.config.name, self.config.job
        )))
    }

    async fn remind(&self) -> std::convert::Infallible {
        loop {
            sleep(REMIND_EVERY).await;
            self.config
                .log
                .say(Level::Warning, format!("waiting to join: {}", self.waiting_for.lock()));
        }
    }
}
