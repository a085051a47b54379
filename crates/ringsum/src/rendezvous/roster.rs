//! What the host of a rendezvous knows of those that wait with it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ringsum_protocol::{Founder, Incarnation, Peer};

use crate::job_config::JobConfig;
use crate::rpc::Response;
use crate::status::RendezvousStatus;

/// A worker that has failed to enrol again this many times has gone.
const ENROLMENTS_MISSED: u32 = 5;
/// Once a worker has been refused the job is likely to stay one short, so the rest give up too,
/// when nobody has arrived for this long.
const AFTER_CONFLICT: Duration = Duration::from_secs(10);

struct Participant {
    worker: Peer,
    leftover: f64,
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
        leftover: f64,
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
            Participant { worker: worker.clone(), leftover, enrolled: Instant::now() },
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

    pub fn founders(&self) -> Vec<Founder> {
        let founder = |p: &Participant| Founder { worker: p.worker.clone(), leftover: p.leftover };
        self.participants.values().map(founder).collect()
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
