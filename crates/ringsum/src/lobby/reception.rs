//! Answers the door of a worker that has yet to find its job.

use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use ringsum_protocol::Record;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::hall::Hall;
use crate::call::{Answer, Ask, Phone, answer, next_ask};
use crate::net::{Door, Purpose, Visitor};

pub struct Reception {
    pub hall: Mutex<Hall>,
    /// Wakes the host when the hall is full.
    pub full: Notify,
    workers: usize,
    /// Members that have opened links to us.
    linked: Mutex<Vec<Visitor>>,
    newly_linked: Notify,
}

impl Reception {
    pub fn new(hall: Hall, workers: usize) -> Arc<Self> {
        let (full, linked, newly_linked) = Default::default();
        Arc::new(Self { hall: Mutex::new(hall), full, workers, linked, newly_linked })
    }

    pub async fn keep_door(self: &Arc<Self>, door: &mut Door) -> Infallible {
        let mut calls = JoinSet::new();
        loop {
            let visitor = door.next().await;
            while calls.try_join_next().is_some() {}
            if visitor.purpose == Purpose::Link {
                self.linked.lock().push(visitor);
                self.newly_linked.notify_one();
            } else {
                calls.spawn(self.clone().serve(visitor));
            }
        }
    }

    /// Ends when the caller has gone.
    async fn serve(self: Arc<Self>, mut caller: Visitor) -> Option<()> {
        loop {
            let reply = match next_ask(&mut caller.stream).await? {
                Ask::Enrol { holds, fingerprint, replaces } if self.hall.lock().hosting => {
                    self.hall.lock().enrol(&caller.worker, holds, fingerprint, replaces)
                }
                Ask::Status => self.hall.lock().view(self.workers),
                _ => Answer::Later,
            };
            answer(&mut caller.stream, &reply).await?;
            // The host may have yet to enrol itself.
            if matches!(reply, Answer::Enrolled { present, .. } if present + 1 >= self.workers) {
                self.full.notify_one();
            }
        }
    }

    /// A member that opens a link to us has a record that seats us. It spreads so from the host.
    pub async fn hear_from_members(&self, phone: &Phone) -> Arc<Record> {
        loop {
            self.newly_linked.notified().await;
            let member = self.linked.lock().last().map(|visitor| visitor.worker.clone());
            if let Some(member) = member
                && let Ok(Answer::Record(record)) = phone.ask(&member, &Ask::Record).await
            {
                return record;
            }
        }
    }

    pub fn take_links(&self) -> Vec<Visitor> {
        std::mem::take(&mut self.linked.lock())
    }
}
