//! What the host of a rendezvous knows of those that wait with it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ringsum_protocol::{Candidate, Incarnation, Peer, View};

use crate::job_config::JobConfig;
use crate::residual::Stamp;
use crate::rpc::Response;
use crate::status::RendezvousStatus;

/// A worker that has failed to enrol again this many times has gone.
const ENROLMENTS_MISSED: u32 = 5;
/// Once a worker has been refused the job is likely to stay one short, so the rest give up too,
/// when nobody has arrived for this long.
const AFTER_CONFLICT: Duration = Duration::from_secs(10);

struct Participant {
    worker: Peer,
    holds: Vec<Stamp>,
    enrolled: Instant,
}

pub struct Roster {
    job_config: JobConfig,
    fingerprint: u64,
    pub hosting: bool,
    participants: BTreeMap<String, Participant>,
    /// Why a worker was last refused.
    conflict: Option<String>,
    /// When a worker last came, or was refused.
    arrival: Instant,
}

impl Roster {
    pub fn new(job_config: JobConfig) -> Self {
        Self {
            fingerprint: job_config.fingerprint(),
            job_config,
            hosting: false,
            participants: BTreeMap::new(),
            conflict: None,
            arrival: Instant::now(),
        }
    }

    pub fn enrol(
        &mut self,
        worker: &Peer,
        holds: Vec<Stamp>,
        fingerprint: u64,
        replaces: Option<Incarnation>,
    ) -> Response {
        if fingerprint != self.fingerprint {
            self.refuse(format!(
                "{} was refused, since its tensors or settings differ; its own error says how",
                worker.name
            ));
            return Response::OtherConfig(Box::new(self.job_config.clone()));
        }
        match self.participants.get(&worker.name).map(|participant| participant.worker.clone()) {
            Some(bearer) if bearer == *worker => {}
            Some(bearer) if Some(bearer.incarnation) != replaces => {
                self.refuse(format!("two workers are named {}", worker.name));
                return Response::NameTaken(bearer);
            }
            Some(_) => (self.arrival, self.conflict) = (Instant::now(), None),
            None => self.arrival = Instant::now(),
        }
        self.participants.insert(
            worker.name.clone(),
            Participant { worker: worker.clone(), holds, enrolled: Instant::now() },
        );
        let given_up = self.conflict.is_some() && self.arrival.elapsed() >= AFTER_CONFLICT;
        Response::Enrolled {
            present: self.participants.len(),
            conflict: self.conflict.clone(),
            given_up,
        }
    }

    /// Forgets those that have stopped enrolling, and any earlier bearer of the host's own name.
    pub fn drop_the_gone(&mut self, host: &Peer, enrol_every: Duration) {
        self.participants.retain(|_, Participant { worker, enrolled, .. }| {
            enrolled.elapsed() < ENROLMENTS_MISSED * enrol_every
                && (worker.name != host.name || worker == host)
        });
    }

    /// Everyone here, with the residuals that they hold of the run that `previous` belongs to.
    pub fn candidates(&self, previous: Option<&View>) -> Vec<Candidate> {
        let is_of_run = |stamp: &&Stamp| previous.is_some_and(|view| view.run == stamp.run);
        let candidate = |Participant { worker, holds, .. }: &Participant| Candidate {
            worker: worker.clone(),
            holds: holds.iter().filter(is_of_run).map(|stamp| stamp.version).collect(),
        };
        self.participants.values().map(candidate).collect()
    }

    pub fn status(&self, workers: usize) -> Response {
        let present = self.participants.keys().cloned().collect();
        let status = RendezvousStatus { workers, present, conflict: self.conflict.clone() };
        if self.hosting { Response::Rendezvous(status) } else { Response::Later }
    }

    fn refuse(&mut self, why: String) {
        (self.conflict, self.arrival) = (Some(why), Instant::now());
    }
}
