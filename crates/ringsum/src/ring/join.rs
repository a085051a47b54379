//! Starting a worker: its memory, its threads, its acceptor, and its way into the job.

use std::cell::Cell;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ringsum_protocol::{Call, Goal, Incarnation, Peer};
use ringsum_secure::{BindError, Listener, random};

use super::saves::Saves;
use super::{Caller, Ring};
use crate::Error;
use crate::Level;
use crate::backend::Workspace;
use crate::config::Config;
use crate::descriptors;
use crate::failpoint;
use crate::net::{Acceptor, Identity, Patience, machine};
use crate::node::{Node, Parts, network_threads};
use crate::occupancy;
use crate::registry::Registry;
use crate::rendezvous::{find_job, must_be_dialled};
use crate::residual::leftovers;
use crate::rpc::RpcClient;

const HALF_LOADED: &str = "the job ended while this worker was loading its model, and the new job \
    would start from that half-loaded model; restart this worker";
const DEAD_COPY: &str = "the job ended just after this worker had loaded its model, and a new run \
    must not start from a dead one's copy; restart this worker";

impl Ring {
    /// Returns once the job's first ring has formed. If the job is already running, returns once
    /// this worker has its state, and it may then be behind.
    pub fn join(config: &Config, caller: &mut dyn Caller) -> Result<Self, Error> {
        failpoint::arm();
        descriptors::raise_limit();
        leftovers::remove_those_of_other_jobs(config);
        let ring = Self::keep_joining(config, caller).map_err(|error| match error {
            Error::Join(why) => Error::Join(descriptors::note_shortage(why)),
            other => other,
        })?;
        if crate::replaced::is_a_straggler(config) {
            ring.close_as(false);
            return Err(Error::Join(format!(
                "{} cannot join job '{}': Slurm has since requeued allocation {}, and that start \
                 is running. End this worker",
                config.name, config.job, config.launch.id
            )));
        }
        let view = ring.node.state.lock().worker.consensus().view().clone();
        let members = view.members.iter().map(|member| &member.worker);
        let here = members.filter(|worker| worker.machine == ring.node.me().machine);
        leftovers::remove_those_of_earlier_runs(config, here.map(|worker| worker.name.as_str()));
        Ok(ring)
    }

    fn keep_joining(config: &Config, caller: &mut dyn Caller) -> Result<Self, Error> {
        let (mut progressed, mut is_half_loaded, mut was_gone) = (Instant::now(), false, false);
        let is_in_place = caller.state().is_in_place();
        loop {
            let ring = Self::start(config, progressed + config.join_timeout, was_gone, caller)?;
            let (is_founder, keeps_own) = {
                let worker = &ring.node.state.lock().worker;
                let keeps_own =
                    worker.transfer().is_origin() || !worker.catch_up().needs_snapshot();
                (worker.consensus().rank().is_some(), keeps_own)
            };
            if is_half_loaded && keeps_own {
                return Err(Error::Join(HALF_LOADED.to_owned()));
            }
            if is_founder {
                progressed = Instant::now();
            }
            if is_in_place {
                ring.node.state.lock().worker.note_state_is_in_place();
            }
            match ring.call(Goal::Join { waited: progressed.elapsed() }, caller) {
                Err(Error::JobGone) => {
                    was_gone = true;
                    if config.shares_model && ring.has_copy() {
                        return Err(Error::Join(DEAD_COPY.to_owned()));
                    }
                    is_half_loaded |= ring.node.state.lock().worker.transfer().is_half_loaded();
                    ring.detach();
                }
                Err(error) => {
                    let ours = ring.node.rpc.identity.me.address;
                    ring.detach();
                    return Err(match error {
                        Error::Join(why) if progressed.elapsed() >= config.join_timeout => {
                            Error::Join(format!("{why}; {}", must_be_dialled(ours)))
                        }
                        other => other,
                    });
                }
                Ok(_) => {
                    crate::watchdog::set_culprit(false);
                    return Ok(ring);
                }
            }
        }
    }

    fn start(
        config: &Config,
        deadline: Instant,
        was_gone: bool,
        caller: &mut dyn Caller,
    ) -> Result<Self, Error> {
        let workspace = Workspace::open(config).map_err(|error| no_workspace(config, &error))?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(network_threads(workspace.codec.layout()))
            .thread_name("ringsum-network")
            .enable_all()
            .build()
            .map_err(|error| Error::Join(format!("cannot start a thread: {error}")))?;

        let start = async {
            let (mut parts, has_missed_store) = open(config, workspace, None, deadline).await?;
            let better_ip = Cell::new(None);
            let (view, inbound_links) = loop {
                let found =
                    find_job(&mut parts, deadline, was_gone, has_missed_store, &better_ip).await;
                match better_ip.take() {
                    None => break found?,
                    ip => {
                        drop(parts.acceptor); // The next may need its port.
                        parts = open(config, parts.workspace, ip, deadline).await?.0;
                    }
                }
            };
            tokio::spawn(occupancy::hold(config));
            let saves = Saves::new(&view);
            Ok::<_, Error>((Node::start(parts, view, inbound_links), saves))
        };
        let (node, saves) = {
            let mut start = std::pin::pin!(start);
            // A signal's handler runs outside the runtime, since it may close another.
            loop {
                let a_while = async { tokio::time::timeout(Call::POLL_EVERY, &mut start).await };
                match runtime.block_on(a_while) {
                    Ok(node) => break node,
                    Err(_) => caller.check_interrupt().map_err(Error::Caller)?,
                }
            }
        }?;
        let (runtime, is_cancelled) = (Mutex::new(Some(runtime)), false.into());
        Ok(Self {
            node,
            last_result: Mutex::new(None),
            appendix: Mutex::default(),
            finishing: Mutex::new(None),
            runtime,
            is_cancelled,
            can_finish: false.into(),
            saves: Mutex::new(saves),
        })
    }

    /// Fetches the job's model once more, for a caller that has spoilt the copy that it was given.
    pub fn reload(&self, caller: &mut dyn Caller) -> Result<(), Error> {
        self.call(Goal::Discard, caller)?;
        self.call(Goal::Join { waited: Duration::ZERO }, caller).map(drop)
    }
}

fn no_workspace(config: &Config, error: &io::Error) -> Error {
    let name = &config.name;
    Error::Join(match &config.state_dir {
        Some(dir) if error.kind() != io::ErrorKind::OutOfMemory => format!(
            "{name} cannot keep its residual in {}: {error}; give state_dir a folder that it may \
             write to, with room for two gradients",
            dir.display()
        ),
        _ => format!(
            "{name} has no room for its residual and the sums: {error}; `ringsum doctor --values` \
             says how much it needs"
        ),
    })
}

/// Where the user has left our address open, it is `ip`, or else the one that leads to the store.
/// Also says whether it had to wait for the store.
async fn open(
    config: &Config,
    workspace: Workspace,
    ip: Option<IpAddr>,
    deadline: Instant,
) -> Result<(Parts, bool), Error> {
    let refused = |error: &dyn std::fmt::Display| Error::Join(error.to_string());
    let registry = Registry::open(&config.coordinator, &config.job, &config.secret, config.launch)
        .map_err(|e| refused(&e))?;
    // The coordinator's name may not resolve until it has started.
    let has_missed_store = Cell::new(false);
    let routed = async || loop {
        if let Some(ip) = ip {
            return Ok(ip);
        }
        match registry.store.local_ip().await {
            Err(error) if Instant::now() < deadline => {
                if !has_missed_store.replace(true) {
                    config.log.say(Level::Warning, format!("waiting to join: {error}"));
                }
                tokio::time::sleep(Duration::from_millis(500)).await
            }
            outcome => return outcome.map_err(|e| refused(&e)),
        }
    };
    let listen = match config.listen {
        Some(address) => address,
        None => SocketAddr::new(routed().await?, 0),
    };
    let listener = Listener::bind(listen, &config.secret).map_err(|e| refused(&e))?;
    let mut address = config.advertise.unwrap_or(listener.local_address());
    if address.port() == 0 {
        address.set_port(listener.local_address().port());
    }
    if address.ip().is_unspecified() {
        address.set_ip(routed().await?);
    }
    if !config.secret.suffices_for(address.ip()) {
        return Err(refused(&BindError::WeakSecret(address)));
    }

    let (name, host, rack) = (config.name.clone(), config.host.clone(), config.rack.clone());
    let hostname = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
    let machine = machine(&hostname, address.ip(), [config.listen, config.advertise]);
    let identity = Identity {
        job: config.job.clone(),
        secret: config.secret.clone(),
        me: Peer {
            name,
            host,
            machine,
            number: config.number,
            rack,
            address,
            incarnation: Incarnation(random()),
        },
        source: config.listen.map(|listen| listen.ip()).filter(|ip| !ip.is_unspecified()),
        patience: Patience::new(config.dial_timeout()),
    };
    let acceptor = Acceptor::new(listener, identity.clone())
        .map_err(|error| Error::Join(format!("cannot open a Unix socket: {error}")))?;
    let rpc = RpcClient::new(identity);
    let parts = Parts { config: config.clone(), workspace, rpc, registry, acceptor };
    Ok((parts, has_missed_store.get()))
}
