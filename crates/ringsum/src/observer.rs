//! Looks at a job without joining it. It writes nothing to the store, and no member keeps it in mind.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use parking_lot::Mutex;
use ringsum_protocol::{Account, Incarnation, Record, Stored, Worker};
use ringsum_secure::{Secret, random};
use ringsum_store::StoreError;

use crate::call::{Answer, Ask, Phone, first_answer, shuffled};
use crate::net::{DialError, Identity};
use crate::registry::Registry;
use crate::status::{AbsenteeView, MemberView, RingView, Status, Unanswered, WriteOffView};

const MEMBERS_TRIED: usize = 8;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Observer {
    registry: Registry,
    phone: Phone,
    /// The member that answered last. Asking it again saves a handshake.
    contact: Mutex<Option<Worker>>,
}

impl Observer {
    pub fn new(coordinator: &str, job: &str, secret: Secret) -> Result<Self, StoreError> {
        let registry = Registry::open(coordinator, job, &secret)?;
        let me = Worker {
            name: "an observer".to_owned(),
            rack: String::new(),
            address: SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)),
            incarnation: Incarnation(random()),
        };
        let identity = Identity { job: job.to_owned(), secret, me, dial_timeout: CALL_TIMEOUT };
        Ok(Self { registry, phone: Phone::new(identity), contact: Mutex::default() })
    }

    /// The address that a worker on this machine would choose.
    pub async fn local_ip(&self) -> Result<IpAddr, StoreError> {
        self.registry.store.local_ip().await
    }

    pub async fn look(&self) -> Result<Status, StoreError> {
        let mut status = Status::default();
        let Stored { record, is_doubtful, .. } = self.registry.inspect_record().await?;
        if let Some(record) = record {
            status.ring = Some(view(&record, is_doubtful));
            let last = self.contact.lock().take();
            let last = last.filter(|last| record.place_of(last.incarnation).is_some());
            let others = shuffled(&record, &self.phone.identity.me).into_iter();
            let others = others.filter(|&other| Some(other) != last.as_ref());
            self.ask(last.iter().chain(others).take(MEMBERS_TRIED).collect(), &mut status).await;
        }
        // A record whose members have all gone may be that of an earlier run.
        if status.pulse.is_none()
            && let (_, Some(host)) = self.registry.host().await?
            && status.unanswered.iter().all(|failed| failed.address != host.address)
        {
            self.ask(vec![&host], &mut status).await;
        }
        Ok(status)
    }

    async fn ask(&self, workers: Vec<&Worker>, status: &mut Status) {
        let unanswered = &Mutex::new(Vec::new());
        let answer = first_answer(workers, |worker| async move {
            match self.phone.ask(worker, &Ask::Status).await {
                Ok(Answer::Later) => None,
                Ok(answer) => Some((worker, answer)),
                Err(error) => {
                    let (name, address) = (worker.name.clone(), worker.address);
                    let (gone, why) = (matches!(error, DialError::Gone), error.to_string());
                    unanswered.lock().push(Unanswered { name, address, gone, why });
                    None
                }
            }
        });
        match answer.await {
            Some((worker, Answer::Pulse(pulse))) => {
                *self.contact.lock() = Some(worker.clone());
                status.pulse = Some(*pulse);
            }
            Some((_, Answer::Lobby(lobby))) => status.lobby = Some(lobby),
            _ => {}
        }
        status.unanswered.append(&mut unanswered.lock());
    }
}

fn view(record: &Record, is_doubtful: bool) -> RingView {
    let members = record.members.iter().map(|seat| {
        let Worker { name, rack, address, .. } = seat.worker.clone();
        MemberView { name, rack, address, slow: seat.slow }
    });
    let absent = record.absent.iter().map(|absentee| {
        let Worker { name, rack, address, .. } = absentee.worker.clone();
        AbsenteeView {
            name,
            rack,
            address,
            reason: absentee.reason,
            why: absentee.reason.to_string(),
            since_step: absentee.ended.step,
            ever_counted: absentee.account != Account::default(),
        }
    });
    let write_offs = record.write_offs.iter().map(|lost| WriteOffView {
        worker: lost.worker.clone(),
        norm: lost.norm,
        step: lost.step,
    });
    RingView {
        number: record.ring.number,
        is_doubtful,
        workers: record.quorum.workers,
        min_workers: record.quorum.min_workers,
        members: members.collect(),
        absent: absent.collect(),
        write_offs: write_offs.collect(),
    }
}
