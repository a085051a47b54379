//! Looks at a job without joining it. No member keeps it in mind, and it writes nothing to the
//! store, but in [`Observer::note_start`] and [`Observer::write_career`].

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use parking_lot::Mutex;
use ringsum_protocol::{Incarnation, Member, Peer, ResidualVersion, Stored, View};
use ringsum_secure::{Secret, random};
use ringsum_store::StoreError;
use tokio::time::timeout;

use crate::net::{DialError, Identity, Patience, Purpose};
use crate::node::{CollectiveRequest, SetUpLog, fetch_set_up_log, is_closed_for_good};
use crate::orders;
use crate::registry::Registry;
use crate::rpc::{Request, Response, RpcClient, first_response, shuffled};
use crate::status::{
    AbsenteeStatus, MemberStatus, RingStatus, Status, TransferStatus, Unanswered, WriteOffStatus,
};

const MEMBERS_TRIED: usize = 8;
/// If this many have started again, and none is known not to have, then so has the job.
const STARTS_AWAITED: usize = 16;
const PROGRAMS_KEPT: usize = 16;
/// A store that is silent must not hold up an import for long.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const PREDECESSOR_TIMEOUT: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A member that is silent is not worth waiting for, just to hear of its joiners.
const TRANSFERS_TIMEOUT: Duration = Duration::from_millis(300);

pub struct Observer {
    registry: Registry,
    rpc: RpcClient,
    /// The member that answered last. Asking it again saves a handshake.
    contact: Mutex<Option<Peer>>,
}

impl Observer {
    pub fn new(coordinator: &str, job: &str, secret: Secret) -> Result<Self, StoreError> {
        let registry = Registry::open(coordinator, job, &secret, orders::launch())?;
        let me = Peer {
            name: "an observer".to_owned(),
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

    /// Whether the job's last run has been closed by its members, and not by a worker of this name.
    pub async fn has_finished_without(&self, name: &str) -> Result<bool, StoreError> {
        let Some(view) = self.registry.peek_view().await? else { return Ok(false) };
        Ok(self.registry.note().await?.has_finished_without(&view, name))
    }

    /// The job's last run, if its members have closed it after some step.
    pub async fn closed_run(&self) -> Result<Option<u64>, StoreError> {
        let note = self.registry.note().await?;
        Ok((note.round > 0 && !note.closed.is_empty()).then_some(note.run))
    }

    /// The run that the store holds, unless it may have come back with an earlier one.
    pub async fn stored_run(&self) -> Result<Option<u64>, StoreError> {
        let Stored { view, may_be_rolled_back, .. } = self.registry.inspect_view().await?;
        Ok(view.filter(|_| !may_be_rolled_back).map(|view| view.run))
    }

    /// What [`Observer::write_career`] last wrote for this name, if anything.
    pub async fn career(&self, name: &str) -> Result<Vec<u8>, StoreError> {
        Ok(self.registry.career(name).await?.1)
    }

    pub async fn write_career(&self, name: &str, career: &[u8]) -> Result<(), StoreError> {
        self.registry.write_career(name, career).await
    }

    /// The address that a worker on this machine would choose.
    pub async fn local_ip(&self) -> Result<IpAddr, StoreError> {
        self.registry.store.local_ip().await
    }

    /// What the members of a running job have published with [`crate::Ring::publish_set_up_log`].
    pub async fn set_up_log(&self) -> Result<Vec<SetUpLog>, StoreError> {
        let view = self.registry.peek_view().await?.filter(|view| !is_closed_for_good(view.run));
        let Some(view) = view else { return Ok(Vec::new()) };
        Ok(fetch_set_up_log(&self.rpc, &view, orders::launch()).await)
    }

    /// The same from the host, which is all that a live ring puts back in a store that is empty.
    pub async fn set_up_log_of_host(&self) -> Result<Option<SetUpLog>, StoreError> {
        let (_, Some((host, _))) = self.registry.host().await? else { return Ok(None) };
        let request = Request::Collective(CollectiveRequest::SetUpLog(orders::launch()));
        Ok(match self.rpc.call(&host, &request).await {
            Ok(Response::SetUpLog(log)) => Some(log),
            _ => None,
        })
    }

    /// For one that was given no log: whether a member that may have one is still to be heard.
    /// `None` if the store holds no run, or may have lost a later view than the one that it holds.
    pub async fn may_be_running(&self) -> Result<Option<bool>, StoreError> {
        let Stored { view, may_be_rolled_back, .. } = self.registry.inspect_view().await?;
        let Some(view) = view else { return Ok(None) };
        let (launch, ended) = (orders::launch(), (!may_be_rolled_back).then_some(false));
        if is_closed_for_good(view.run) {
            return Ok(Some(false));
        }
        if launch.follows(view.launch) {
            return Ok(ended);
        }
        let note = self.registry.note().await?;
        let request = &Request::Collective(CollectiveRequest::SetUpLog(launch));
        let found = first_response(note.open(&view).collect(), |member| async move {
            let answer = self.rpc.call(member, request).await;
            matches!(answer, Ok(Response::SetUpLog(_)) | Err(DialError::Silent)).then_some(())
        });
        Ok(found.await.map(|()| true).or(ended))
    }

    /// Tells the store that `program` has started as `name`, after the stored run's worker of that
    /// name. Returns whether that worker is known to be another program, so that this is no restart,
    /// or none if the store took too long.
    pub async fn note_start(&self, name: &str, program: &str) -> Result<Option<bool>, StoreError> {
        let noting = async {
            let view = self.registry.peek_view().await?;
            let last = view.as_ref().and_then(|view| Some(view.find(name)?.0));
            // A process that the worker itself has started is not its successor.
            let is_alive = match last {
                Some(last) => self.is_alive(last).await,
                None => false,
            };
            let start = (program.to_owned(), last.map(|it| it.incarnation));
            loop {
                let (version, old) = self.registry.starts(name).await?;
                let others = old.iter().filter(|(other, _)| other != program);
                // One that came after the worker tells nothing: the store may have lost the rest.
                let is_new = others.clone().count() == old.len()
                    && others.clone().any(|(_, after)| *after != start.1);
                let new =
                    Vec::from_iter([&start].into_iter().chain(others).take(PROGRAMS_KEPT).cloned());
                if is_alive || new == old || self.registry.swap_starts(name, version, &new).await? {
                    return Ok(is_new);
                }
            }
        };
        timeout(START_TIMEOUT, noting).await.ok().transpose()
    }

    /// For a worker that has joined, and whose start the store missed. Says whether that knows now.
    pub async fn note_late(&self, name: &str, program: &str) -> bool {
        let noting = async {
            loop {
                let (version, mut starts) = self.registry.starts(name).await.ok()?;
                if starts.iter().any(|(other, _)| other == program) {
                    return Some(());
                }
                starts.insert(0, (program.to_owned(), None));
                starts.truncate(PROGRAMS_KEPT);
                if self.registry.swap_starts(name, version, &starts).await.ok()? {
                    return Some(());
                }
            }
        };
        matches!(timeout(START_TIMEOUT, noting).await, Ok(Some(())))
    }

    /// One of `names` that was in the stored run, and under which `program` has not started since.
    /// There is none if that run made no step, or is known to be an earlier job's, unless the store
    /// may have lost what came after it.
    pub async fn yet_to_start(
        &self,
        names: &HashSet<String>,
        program: &str,
    ) -> Result<Option<String>, StoreError> {
        let Stored { view, may_be_rolled_back, .. } = self.registry.inspect_view().await?;
        let Some(view) = view else { return Ok(None) };
        let note = self.registry.note().await?;
        let has_stepped = view.start.round > 0 || (note.run == view.run && note.round > 0);
        let is_no_loss = !has_stepped || orders::launch().follows(view.launch);
        if is_closed_for_good(view.run) || (is_no_loss && !may_be_rolled_back) {
            return Ok(None);
        }
        let members = view.members.iter().map(|member| &member.worker);
        let workers = members.chain(view.absent.iter().map(|absentee| &absentee.worker));
        for worker in workers.filter(|it| names.contains(&it.name)).take(STARTS_AWAITED) {
            let (_, starts) = self.registry.starts(&worker.name).await?;
            if !starts.contains(&(program.to_owned(), Some(worker.incarnation))) {
                // A run that is still setting up has not been followed by one that the store lost.
                let is_current = !has_stepped && self.is_alive(worker).await;
                return Ok((!is_current).then(|| worker.name.clone()));
            }
        }
        Ok(None)
    }

    async fn is_alive(&self, worker: &Peer) -> bool {
        let dial = self.rpc.identity.dial(worker, Purpose::Call);
        matches!(timeout(PREDECESSOR_TIMEOUT, dial).await, Ok(Ok(_)))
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

    /// Joiners report to the first member. The last is about the last to get the first model.
    async fn transfers(&self, view: &View) -> Vec<TransferStatus> {
        let ask = async |member: Option<&Member>| match timeout(
            TRANSFERS_TIMEOUT,
            self.rpc.call(&member?.worker, &Request::Transfers),
        )
        .await
        {
            Ok(Ok(Response::Transfers(transfers))) => Some(transfers),
            _ => None,
        };
        let last = view.members.last().filter(|_| view.ring.number == 1 && view.members.len() > 1);
        let (joiners, founder) = tokio::join!(ask(view.members.first()), ask(last));
        let mut transfers = Vec::from_iter(joiners.into_iter().chain(founder).flatten());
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
        let Peer { name, rack, address, .. } = member.worker.clone();
        MemberStatus { name, rack, address, slow: member.slow }
    });
    let absent = view.absent.iter().map(|absentee| {
        let Peer { name, rack, address, .. } = absentee.worker.clone();
        AbsenteeStatus {
            name,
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
