//! Looks at a job without joining it. No member keeps it in mind, and a look writes nothing to
//! the store.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use ringsum_protocol::{Incarnation, Launch, Peer, Reason, ResidualVersion, Stored, View};
use ringsum_secure::{Secret, random};
use ringsum_store::StoreError;
use tokio::time::timeout;

use crate::desk::{Answer, Order};
use crate::gone::Word;
use crate::net::{DialError, Identity, OBSERVER, Patience, has_ended_on, machine};
use crate::ordering::Ordering;
use crate::registry::Registry;
use crate::rpc::{Request, Response, RpcClient, first_response, shuffled};
use crate::status::{
    AbsenteeStatus, MemberStatus, RingStatus, Status, TransferStatus, Unanswered, WriteOffStatus,
};

const MEMBERS_TRIED: usize = 8;
pub(crate) const CALLS_AT_ONCE: usize = 64;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A member that is silent is not worth waiting for, just to hear of its joiners.
const TRANSFERS_TIMEOUT: Duration = Duration::from_millis(300);

pub struct Observer {
    pub(crate) registry: Registry,
    pub(crate) rpc: RpcClient,
    /// The member that answered last. Asking it again saves a handshake.
    contact: Mutex<Option<Peer>>,
}

impl Observer {
    pub fn new(coordinator: &str, job: &str, secret: Secret) -> Result<Self, StoreError> {
        let registry = Registry::open(coordinator, job, &secret, Launch::default())?;
        let me = Peer {
            name: OBSERVER.to_owned(),
            host: String::new(),
            machine: 0,
            number: None,
            rack: String::new(),
            address: SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)),
            incarnation: Incarnation(random()),
        };
        let identity = Identity {
            job: job.to_owned(),
            secret,
            me,
            source: None,
            patience: Patience::new(CALL_TIMEOUT),
        };
        Ok(Self { registry, rpc: RpcClient::new(identity), contact: Mutex::default() })
    }

    /// The address that a worker on this machine would choose.
    pub async fn local_ip(&self) -> Result<IpAddr, StoreError> {
        self.registry.store.local_ip().await
    }

    /// Of one empty key, which no worker reads. To lose the race for it shows as much as to win.
    pub async fn try_a_write(&self) -> Result<(), StoreError> {
        let (store, key) = (&self.registry.store, "ringsum/doctor");
        store.swap(key, store.find(key).await?.or_missing().version, &[]).await.map(drop)
    }

    /// What was found at the last look, and its fix, if etcd is filling up or serves no metrics.
    pub fn store_warning(&self) -> Option<(String, &'static str)> {
        let store = &self.registry.store;
        store.lack_of_metrics().or_else(|| store.usage()?.warning())
    }

    /// `None` once no member has been heard for `patience`. To drop this takes the order back, unless
    /// a round has already carried it.
    pub async fn order(&self, order: Order, patience: Duration) -> Option<Answer> {
        Ordering::new(&self.registry, &self.rpc, order).answer(patience).await
    }

    /// Says that these workers, and all on these hosts, are dead. Waits up to `limit` for the next ring.
    pub async fn say_gone(
        &self,
        workers: &[String],
        hosts: &[String],
        limit: Duration,
    ) -> Result<Answer, StoreError> {
        Word { registry: &self.registry, rpc: &self.rpc, workers, hosts }.give(limit).await
    }

    /// The last run's generation and size, and the workers whose loss has ended it.
    pub async fn last_loss(&self) -> Result<Option<(u64, usize, Vec<String>)>, StoreError> {
        let (view, note) = (self.registry.peek_view().await?, self.registry.note().await?);
        let ended = view.filter(|view| view.run == note.run).zip(note.loss);
        Ok(ended.map(|(view, loss)| (view.launch.generation, view.quorum.workers, loss.workers)))
    }

    /// The stored ring's launch, and its members' hosts. There are no hosts if a member has ended
    /// for certain, since that ring then commits nothing more without the store. `None` if the
    /// store has no view that it can vouch for.
    pub async fn last_ring(&self) -> Result<Option<(Launch, Vec<String>)>, StoreError> {
        let (stored, note) = (self.registry.inspect_view().await?, self.registry.note().await?);
        let Some(view) = stored.view.filter(|_| !stored.may_be_rolled_back) else {
            return Ok(None);
        };
        let hostname = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        let has_ended = |it: &Peer| {
            let ours = machine(&hostname, it.address.ip(), [None, None]);
            let is_noted = note.closed.iter().chain(&note.failed).any(|&n| n == it.incarnation);
            is_noted || has_ended_on(ours, it.machine, it.incarnation)
        };
        let members = view.members.iter().map(|member| &member.worker);
        let is_lost = note.run == view.run && note.loss.is_some();
        let is_broken = is_lost || members.clone().any(has_ended);
        let hosts = members.filter(|_| !is_broken).map(|it| it.host.clone());
        Ok(Some((view.launch, hosts.collect())))
    }

    /// How long the environment has new workers wait for a silent run.
    pub fn replace_after() -> Result<Duration, crate::Error> {
        Ok(crate::orders::from_env()?.replace_after)
    }

    pub async fn look(&self) -> Result<Status, StoreError> {
        let mut status = Status::default();
        let Stored { view, may_be_rolled_back, .. } = self.registry.inspect_view().await?;
        if let Some(view) = &view {
            status.ring = Some(ring_status(view, may_be_rolled_back));
            let last = self.contact.lock().take();
            let last = last.filter(|last| view.rank_of(last.incarnation).is_some());
            let others = shuffled(view, &self.rpc.identity.me).into_iter();
            let others = others.filter(|&other| Some(other) != last.as_ref());
            self.request(last.iter().chain(others).take(MEMBERS_TRIED).collect(), &mut status)
                .await;
            if status.metrics.is_some() {
                status.transfers = self.transfers(view).await;
            }
            status.renumber();
        }
        // A view whose members have all gone may be that of an earlier run.
        // With fixed ports, the next run's host listens where one of them did.
        let is_known = |host: &Peer, failed: &Unanswered| {
            let is_member = view.as_ref().is_some_and(|it| it.rank_of(host.incarnation).is_some());
            failed.address == host.address && (is_member || !failed.gone)
        };
        if status.metrics.is_none()
            && let (_, Some((host, _))) = self.registry.host().await?
            && !status.unanswered.iter().any(|failed| is_known(&host, failed))
        {
            self.request(vec![&host], &mut status).await;
        }
        Ok(status)
    }

    /// Joiners report to the first member, or to a sponsor. The last member is about the last to get
    /// the first model.
    async fn transfers(&self, view: &View) -> Vec<TransferStatus> {
        let ask = async |member| match timeout(
            TRANSFERS_TIMEOUT,
            self.rpc.call(member, &Request::Transfers),
        )
        .await
        {
            Ok(Ok(Response::Transfers(transfers))) => transfers,
            _ => Vec::new(),
        };
        let last = view.members.last().filter(|_| view.ring.number == 1 && view.members.len() > 1);
        let ends = view.members.first().into_iter().chain(last).map(|member| &member.worker);
        let answers = join_all(ends.chain(view.sponsors()).map(ask)).await;
        let mut transfers = Vec::from_iter(answers.into_iter().flatten());
        transfers.sort_by(|a, b| a.worker.cmp(&b.worker));
        transfers.dedup_by(|a, b| a.worker == b.worker);
        transfers
    }

    async fn request(&self, workers: Vec<&Peer>, status: &mut Status) {
        let unanswered = &Mutex::new(Vec::new());
        let answer = first_response(workers, |worker| async move {
            match self.rpc.call(worker, &Request::Status).await {
                Ok(Response::Later) => None,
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
            Some((worker, Response::Metrics(metrics))) => {
                *self.contact.lock() = Some(worker.clone());
                status.metrics = Some(*metrics);
            }
            Some((_, Response::Roster(rendezvous))) => status.rendezvous = Some(rendezvous),
            _ => {}
        }
        status.unanswered.append(&mut unanswered.lock());
    }
}

fn ring_status(view: &View, may_be_rolled_back: bool) -> RingStatus {
    let members = view.members.iter().map(|member| {
        let Peer { name, host, rack, address, .. } = member.worker.clone();
        MemberStatus { name, host, rack, address, slow: member.slow }
    });
    let absent = view.absent.iter().filter(|it| it.reason != Reason::Closed).map(|absentee| {
        let Peer { name, host, rack, address, .. } = absentee.worker.clone();
        AbsenteeStatus {
            name,
            host,
            rack,
            address,
            reason: absentee.reason,
            why: absentee.reason.to_string(),
            since_step: absentee.ended.step,
            ever_counted: absentee.version != ResidualVersion::default(),
        }
    });
    let write_offs = view.write_offs.iter().map(|lost| WriteOffStatus {
        worker: lost.worker.clone(),
        norm: lost.norm,
        step: lost.step,
    });
    RingStatus {
        number: view.ring.number,
        may_be_rolled_back,
        workers: view.quorum.workers,
        min_workers: view.quorum.min_workers,
        members: members.collect(),
        absent: absent.collect(),
        write_offs: write_offs.collect(),
    }
}
