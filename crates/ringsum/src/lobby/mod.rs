//! Finding the job: its members if it is running, or else the other workers that wait to found it.
//!
//! The first to arrive puts its address in the store and hosts the lobby. The rest enrol with it,
//! so the store sees a couple of reads from each worker, and one record. If the host goes, the first
//! to notice takes over.

mod hall;
mod reception;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ringsum_protocol::{Record, Worker, found};
use ringsum_secure::random;
use ringsum_store::StoreError;
use tokio::time::{sleep, timeout};

use self::hall::Hall;
use self::reception::Reception;
use crate::call::{Answer, Ask, Phone, first_answer, shuffled};
use crate::config::Config;
use crate::error::Error;
use crate::log::{Level, some_of};
use crate::net::{DialError, Identity, Visitor};
use crate::node::Parts;
use crate::registry::Registry;
use crate::residual::Stamp;
use crate::terms::Terms;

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

fn is_same_ring(a: &Option<Arc<Record>>, b: &Option<Arc<Record>>) -> bool {
    a.as_ref().map(|record| record.ring) == b.as_ref().map(|record| record.ring)
}

/// Returns the job's record, and the members that have already opened links to us.
pub async fn find_job(
    parts: &mut Parts,
    deadline: Instant,
) -> Result<(Arc<Record>, Vec<Visitor>), Error> {
    let Parts { config, workspace, phone, registry, door } = parts;
    let terms = Terms::of(config);
    let enrol_every = enrol_every(config.quorum.workers);
    // Guests that gave up on a busy host and dialled again would only make it busier.
    let dial_timeout = phone.identity.dial_timeout.max(enrol_every);
    let lobby = Lobby {
        config,
        phone,
        host_phone: Phone::new(Identity { dial_timeout, ..phone.identity.clone() }),
        enrol_every,
        registry,
        holds: workspace.residual.holdings(),
        fingerprint: terms.fingerprint(),
        reception: Reception::new(Hall::new(terms), config.quorum.workers),
        waiting_for: Mutex::new(format!(
            "the coordinator at {} does not answer",
            config.coordinator
        )),
    };
    let record = tokio::select! {
        record = lobby.search() => record?,
        record = lobby.reception.hear_from_members(phone) => record,
        never = lobby.reception.keep_door(door) => match never {},
        never = lobby.remind() => match never {},
        () = tokio::time::sleep_until(deadline.into()) => {
            return Err(config.join_timed_out(&lobby.waiting_for.lock()));
        }
    };
    phone.hang_up();
    Ok((record, lobby.reception.take_links()))
}

struct Lobby<'a> {
    config: &'a Config,
    phone: &'a Phone,
    host_phone: Phone,
    enrol_every: Duration,
    registry: &'a Registry,
    holds: Vec<Stamp>,
    fingerprint: u64,
    reception: Arc<Reception>,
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

impl Lobby<'_> {
    async fn search(&self) -> Result<Arc<Record>, Error> {
        loop {
            match self.look().await {
                Ok(Some(record)) => return Ok(record),
                Ok(None) => {}
                Err(Setback::Refused(error)) => return Err(error),
                Err(Setback::Retry(why)) => {
                    *self.waiting_for.lock() = why;
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    async fn look(&self) -> Result<Option<Arc<Record>>, Setback> {
        let me = &self.phone.identity.me;
        let stored = self.registry.peek_record().await?;
        if let Some(record) = &stored {
            if record.place_of(me.incarnation).is_some() {
                return Ok(stored);
            }
            let members = shuffled(record, me).into_iter().take(MEMBERS_TRIED).collect();
            if let Some(joined) = first_answer(members, |member| self.join(member)).await {
                return joined.map(Some);
            }
        }
        let (version, host) = self.registry.host().await?;
        self.reception.hall.lock().hosting = host.as_ref() == Some(me);
        match host {
            Some(host) if host == *me => return self.host(stored).await,
            Some(host) => {
                if let Some(record) = self.wait_with(&host).await? {
                    return Ok(Some(record));
                }
                // The host may have left because the job has been founded.
                if !is_same_ring(&self.registry.peek_record().await?, &stored) {
                    return Ok(None);
                }
            }
            None => {}
        }
        self.reception.hall.lock().hosting = true;
        self.registry.swap_host(version, me).await?;
        Ok(None)
    }

    /// Asks a member of a running job whether we belong in it. `None` if it does not say.
    async fn join(&self, member: &Worker) -> Option<Result<Arc<Record>, Setback>> {
        match self.phone.ask(member, &Ask::Join { fingerprint: self.fingerprint }).await {
            Ok(Answer::Record(record)) => Some(Ok(record)),
            Ok(Answer::OtherTerms(terms)) => Some(Err(self.differs(&terms, member))),
            Err(error @ DialError::Version(_)) => {
                Some(Err(self.refused(format!("{}: {error}", member.name))))
            }
            _ => None,
        }
    }

    /// Stays enrolled until the job is founded, or the host is gone.
    async fn wait_with(&self, host: &Worker) -> Result<Option<Arc<Record>>, Setback> {
        let (mut replaces, mut unanswered) = (None, 0);
        while unanswered < ENROLMENTS_UNANSWERED {
            let ask =
                Ask::Enrol { holds: self.holds.clone(), fingerprint: self.fingerprint, replaces };
            match self.host_phone.ask(host, &ask).await {
                Ok(Answer::Enrolled { present, quarrel, given_up }) => {
                    self.note_progress(
                        present,
                        quarrel,
                        given_up,
                        &format!("{} has the list", host.name),
                    )?;
                    unanswered = 0;
                    self.host_phone.hang_up();
                    sleep(self.enrol_every).await;
                }
                Ok(Answer::NameTaken(bearer)) if self.phone.reaches(&bearer).await => {
                    return Err(Setback::Refused(Error::name_taken(&bearer)));
                }
                Ok(Answer::NameTaken(bearer)) => replaces = Some(bearer.incarnation),
                Ok(Answer::OtherTerms(terms)) => return Err(self.differs(&terms, host)),
                Ok(Answer::Record(_)) => return self.join(host).await.transpose(),
                Err(error @ DialError::Version(_)) => {
                    return Err(self.refused(format!("{}: {error}", host.name)));
                }
                Err(DialError::Gone) => break,
                Ok(_) | Err(DialError::Silent) => {
                    *self.waiting_for.lock() = format!(
                        "{} is in the lobby at {}, which does not answer; check that workers \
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

    /// Waits a while for the hall to fill, and founds the job if it does. No member of the `previous`
    /// ring has answered.
    async fn host(&self, previous: Option<Arc<Record>>) -> Result<Option<Arc<Record>>, Setback> {
        let (me, quorum) = (&self.phone.identity.me, self.config.quorum);
        let (enrolled, candidates) = {
            let mut hall = self.reception.hall.lock();
            hall.drop_the_gone(me, self.enrol_every);
            let enrolled = hall.enrol(me, self.holds.clone(), self.fingerprint, None);
            (enrolled, hall.candidates(previous.as_deref()))
        };
        if candidates.len() >= quorum.workers {
            let stored = self.registry.record().await?;
            if !is_same_ring(&stored.record, &previous) {
                return Ok(None);
            }
            let record = found(&candidates, previous.as_deref(), quorum, random());
            let won = self.registry.swap_record(stored.version, &record).await?;
            return Ok(won.then(|| Arc::new(record)));
        }
        if let Answer::Enrolled { present, quarrel, given_up } = enrolled {
            let names = Vec::from_iter(candidates.iter().map(|c| c.worker.name.as_str()));
            if given_up {
                // Long enough for every guest to hear why.
                sleep(self.enrol_every + RETRY_AFTER).await;
            }
            self.note_progress(present, quarrel, given_up, &some_of(&names))?;
        }
        _ = timeout(HOST_LOOKS_EVERY, self.reception.full.notified()).await;
        Ok(None)
    }

    fn note_progress(
        &self,
        present: usize,
        quarrel: Option<String>,
        given_up: bool,
        who: &str,
    ) -> Result<(), Setback> {
        let quarrel = quarrel.map(|quarrel| format!(", and {quarrel}")).unwrap_or_default();
        let workers = self.config.quorum.workers;
        let why = format!("only {present} of {workers} workers have arrived ({who}){quarrel}");
        *self.waiting_for.lock() = why.clone();
        if given_up { Err(self.refused(why)) } else { Ok(()) }
    }

    fn differs(&self, theirs: &Terms, other: &Worker) -> Setback {
        self.refused(Terms::of(self.config).differences(theirs, &other.name))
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
