//! What the host of a lobby knows of those that wait with it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ringsum_protocol::{Candidate, Incarnation, Record, Worker};

use crate::call::Answer;
use crate::residual::Stamp;
use crate::status::LobbyView;
use crate::terms::Terms;

/// A worker that has failed to enrol again this many times has gone.
const ENROLMENTS_MISSED: u32 = 5;
/// Once a worker has been refused the job is likely to stay one short, so the rest give up too,
/// when nobody has arrived for this long.
const AFTER_QUARREL: Duration = Duration::from_secs(10);

struct Guest {
    worker: Worker,
    holds: Vec<Stamp>,
    enrolled: Instant,
}

pub struct Hall {
    terms: Terms,
    fingerprint: u64,
    pub hosting: bool,
    guests: BTreeMap<String, Guest>,
    /// Why a worker was last refused.
    quarrel: Option<String>,
    /// When a worker last came, or was refused.
    arrival: Instant,
}

impl Hall {
    pub fn new(terms: Terms) -> Self {
        Self {
            fingerprint: terms.fingerprint(),
            terms,
            hosting: false,
            guests: BTreeMap::new(),
            quarrel: None,
            arrival: Instant::now(),
        }
    }

    pub fn enrol(
        &mut self,
        worker: &Worker,
        holds: Vec<Stamp>,
        fingerprint: u64,
        replaces: Option<Incarnation>,
    ) -> Answer {
        if fingerprint != self.fingerprint {
            self.refuse(format!(
                "{} was refused, since its tensors or settings differ; its own error says how",
                worker.name
            ));
            return Answer::OtherTerms(Box::new(self.terms.clone()));
        }
        match self.guests.get(&worker.name).map(|guest| guest.worker.clone()) {
            Some(bearer) if bearer == *worker => {}
            Some(bearer) if Some(bearer.incarnation) != replaces => {
                self.refuse(format!("two workers are named {}", worker.name));
                return Answer::NameTaken(bearer);
            }
            Some(_) => (self.arrival, self.quarrel) = (Instant::now(), None),
            None => self.arrival = Instant::now(),
        }
        self.guests.insert(
            worker.name.clone(),
            Guest { worker: worker.clone(), holds, enrolled: Instant::now() },
        );
        let given_up = self.quarrel.is_some() && self.arrival.elapsed() >= AFTER_QUARREL;
        Answer::Enrolled { present: self.guests.len(), quarrel: self.quarrel.clone(), given_up }
    }

    /// Forgets those that have stopped enrolling, and any earlier bearer of the host's own name.
    pub fn drop_the_gone(&mut self, host: &Worker, enrol_every: Duration) {
        self.guests.retain(|_, Guest { worker, enrolled, .. }| {
            enrolled.elapsed() < ENROLMENTS_MISSED * enrol_every
                && (worker.name != host.name || worker == host)
        });
    }

    /// Everyone here, with the residuals that they hold of the run that `previous` belongs to.
    pub fn candidates(&self, previous: Option<&Record>) -> Vec<Candidate> {
        let is_of_run = |stamp: &&Stamp| previous.is_some_and(|record| record.run == stamp.run);
        let candidate = |Guest { worker, holds, .. }: &Guest| Candidate {
            worker: worker.clone(),
            holds: holds.iter().filter(is_of_run).map(|stamp| stamp.account).collect(),
        };
        self.guests.values().map(candidate).collect()
    }

    pub fn view(&self, workers: usize) -> Answer {
        let present = self.guests.keys().cloned().collect();
        let view = LobbyView { workers, present, quarrel: self.quarrel.clone() };
        if self.hosting { Answer::Lobby(view) } else { Answer::Later }
    }

    fn refuse(&mut self, why: String) {
        (self.quarrel, self.arrival) = (Some(why), Instant::now());
    }
}
