//! The state that a worker's threads share, under one lock.
//!
//! Three kinds of thread meet here: the caller's, the network's, and those that compute. Each does
//! its slow work outside the lock, and then changes the state through [`Node::update`], which lets
//! everything that follows from the change happen before it returns.

mod catch_up;
mod collectives;
mod compute;
mod drive;
mod inbox;
mod metrics;
mod probe;
mod serve;
mod settling;
mod skipping;
mod slow_link;
mod transfer;
mod watch;

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use ringsum_codec::{Layout, Measure};
use ringsum_protocol::transfer::Transfer;
use ringsum_protocol::{
    CatchUp, Consensus, History, Incarnation, Peer, Position, Retention, Sharding, SlowLink,
    Summary, View, WriteOff,
};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio_util::sync::CancellationToken;

use self::collectives::CollectiveDriver;
pub use self::collectives::{CollectiveRequest, SetUpLog, fetch_set_up_log};
use self::inbox::Inbox;
use self::metrics::RecentSteps;
pub use self::settling::Settling;
use self::skipping::Backlog;
use self::transfer::TransferDriver;
use self::watch::Watch;
use crate::config::Config;
use crate::engine::{Finished, Outputs, Routing, Run, StepResult, Submission, Workspace};
use crate::error::Error;
use crate::history::{Round, Shard};
use crate::job_config::JobConfig;
use crate::log::Level;
use crate::net::{Acceptor, Frame, Inbound, Links, Pool};
use crate::registry::Registry;
use crate::rpc::RpcClient;
use crate::slice_memory::SliceMemory;
use crate::timeline::Timeline;

pub struct Node {
    pub config: Config,
    pub layout: Layout,
    job_config: ringsum_protocol::rendezvous::JobConfig,
    pub rpc: RpcClient,
    pub registry: Registry,
    pub bytes_sent: AtomicU64,
    /// Background traffic: responses to requests, and probes.
    pub background_bytes_sent: AtomicU64,
    /// Of chunks and background traffic.
    bytes_received: AtomicU64,
    pub timeline: Timeline,
    pub slice_memory: SliceMemory,
    pub inbox: Inbox,
    pub outputs: Arc<Outputs>,
    /// Taken after `state`, if both are. While `state` is held, only for a moment.
    pub workspace: RwLock<Workspace>,
    pub state: Mutex<State>,
    /// Wakes the caller's thread.
    pub news: Condvar,
    /// Wakes the task that keeps time for catch-up.
    pub lagging: Notify,
    /// Wakes the threads that compute.
    work: Condvar,
    /// Wakes the task that keeps time.
    hurry: Notify,
    /// History goes to one caller at a time.
    serving_history: Semaphore,
    /// Zero for a model so small that waking a thread would cost more than the work.
    compute_threads: usize,
    pub pool: Arc<Pool>,
    epoch: Instant,
    runtime: Handle,
    /// Ends every task but the links.
    stop: CancellationToken,
    this: Weak<Self>,
}

pub struct State {
    pub worker: Consensus,
    pub links: Links<Node>,
    /// Why we cannot go on. It is never cleared.
    pub failure: Option<Error>,

    /// `None` while we are not a member.
    pub routing: Option<Arc<Routing>>,
    pub settling: Settling,
    /// A thread is settling the residual, so whoever holds `state` must not wait for the workspace.
    pub residual_is_busy: bool,
    pub submission: Option<Submission>,
    pub run: Option<Run>,
    /// How many compute threads are at work, or have been woken to it.
    computing: usize,
    /// When the network threads will have made up for the time that they spent on jobs.
    pitch_in_from: Instant,
    /// Frames of an attempt that we have yet to start.
    early: Vec<(Incarnation, Frame)>,
    early_bytes: usize,
    /// The result that we have voted for.
    ready: Option<Ready>,
    /// A round that has committed, until the caller takes it.
    pub outcome: Option<Outcome>,
    /// The rounds after that one.
    pub backlog: Backlog,
    /// The position that the caller has seen.
    pub seen: Position,

    pub catch_up: CatchUp<Shard>,
    pub transfer: TransferDriver,
    pub write_offs: VecDeque<WriteOff>,
    recent_steps: RecentSteps,
    pub slow_link: SlowLink,
    pub collectives: CollectiveDriver,
    pub watch: Watch,
}

impl State {
    /// Whether we are a member, and have all that the ring has committed.
    pub fn is_caught_up(&self) -> bool {
        self.catch_up.is_caught_up(&self.worker)
    }

    /// Takes the members' word that the ring has come this far without us.
    pub fn catch_up_to(&mut self, position: Position) -> Result<(), Error> {
        if self.worker.rank().is_some() && position.round > self.worker.view().start.round {
            let what = format!("claim to have reached step {} without a member", position.step);
            return Err(Error::contradiction(what));
        }
        self.worker.caught_up(position);
        Ok(())
    }
}

struct Ready {
    position: Position,
    round: Round,
    finished: Finished,
    measures: Vec<Measure>,
}

pub struct Outcome {
    pub round: Round,
    /// Of this worker's own part, by tensor.
    pub measures: Vec<Measure>,
    pub summary: Option<Summary>,
    /// Kept in a job with a divisor, whose caller may need it decoded again.
    pub result: Option<StepResult>,
}

/// What a worker has by the time that it has found its job.
pub struct Parts {
    pub config: Config,
    pub workspace: Workspace,
    pub rpc: RpcClient,
    pub registry: Registry,
    pub acceptor: Acceptor,
}

impl Node {
    /// Must be called inside the runtime that is to run its tasks.
    pub fn start(parts: Parts, view: Arc<View>, inbound_links: Vec<Inbound>) -> Arc<Self> {
        let Parts { config, workspace, rpc, registry, acceptor } = parts;
        let layout = workspace.codec.layout().clone();
        let mut worker =
            Consensus::new(rpc.identity.me.clone(), config.timing, view.clone(), Duration::ZERO);
        if worker.rank().is_some() {
            worker.caught_up(view.start);
        }
        worker.set_spared(config.is_spared(None));
        let result_bytes = layout.result_len(0..layout.block_count());
        let gradient_bytes = size_of::<f32>() * layout.buffer_len();
        let retention = Retention::new(gradient_bytes, config.history);
        let history = History::new(Sharding::new(result_bytes), retention);
        let mut catch_up = CatchUp::new(&worker, config.shares_model, history);
        let transfer = match worker.rank().filter(|_| config.same_start && view.members.len() > 1) {
            Some(rank) => {
                catch_up.want_snapshot(view.start.round);
                Transfer::founder(view.clone(), rank, config.join_timeout, Duration::ZERO)
            }
            None => Transfer::default(),
        };

        let node = Arc::new_cyclic(|this: &Weak<Self>| {
            let state = State {
                links: Links::new(rpc.identity.clone(), this.clone(), Handle::current()),
                failure: None,
                routing: None,
                settling: Settling::Unknown,
                residual_is_busy: false,
                submission: None,
                run: None,
                computing: 0,
                pitch_in_from: Instant::now(),
                early: Vec::new(),
                early_bytes: 0,
                ready: None,
                outcome: None,
                backlog: Backlog::new(&layout),
                seen: worker.position(),
                catch_up,
                transfer: TransferDriver::new(transfer),
                write_offs: VecDeque::new(),
                recent_steps: RecentSteps::default(),
                slow_link: SlowLink::default(),
                collectives: CollectiveDriver::new(&config, &rpc.identity.me, &view),
                watch: Watch::default(),
                worker,
            };
            Self {
                compute_threads: compute::thread_count(&config, &layout),
                job_config: JobConfig::of(&config).encoded(),
                config,
                layout,
                rpc,
                registry,
                bytes_sent: AtomicU64::new(0),
                background_bytes_sent: AtomicU64::new(0),
                bytes_received: AtomicU64::new(0),
                timeline: Timeline::default(),
                slice_memory: SliceMemory::default(),
                inbox: Inbox::default(),
                outputs: workspace.outputs.clone(),
                workspace: RwLock::new(workspace),
                state: Mutex::new(state),
                news: Condvar::new(),
                lagging: Notify::new(),
                work: Condvar::new(),
                hurry: Notify::new(),
                serving_history: Semaphore::new(1),
                // A step holds its whole result, and the wider messages that are on their way.
                pool: Arc::new(Pool::new(
                    (4 * result_bytes).min(gradient_bytes / 8 * 9) + (16 << 20),
                )),
                epoch: Instant::now(),
                runtime: Handle::current(),
                stop: CancellationToken::new(),
                this: this.clone(),
            }
        });
        node.start_computing();
        node.update(|state, _| {
            for inbound in inbound_links {
                state.links.accept(inbound.worker.incarnation, inbound.stream);
            }
        });
        node.spawn(|node| async move { node.serve(acceptor).await });
        node.spawn(|node| async move { node.keep_time().await });
        let tail_probe = node.state.lock().links.tail_probe.clone();
        node.spawn(|_| async move { tail_probe.run().await });
        node.spawn(|node| async move { node.keep_deadlines().await });
        node.spawn(|node| async move { node.collect_tensors().await });
        node.spawn(|node| async move { node.time_catch_up().await });
        node.spawn(|node| async move { node.time_transfer().await });
        node
    }

    pub fn me(&self) -> &Peer {
        &self.rpc.identity.me
    }

    pub fn now(&self) -> Duration {
        self.epoch.elapsed()
    }

    pub fn threads(&self) -> usize {
        self.compute_threads.max(1)
    }

    /// Changes the state, and carries out whatever follows.
    pub fn update<T>(&self, change: impl FnOnce(&mut State, Duration) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state, self.now());
        self.follow_up(&mut state);
        result
    }

    /// As [`Node::update`], for a thread that already holds the lock. It may be let go meanwhile.
    pub fn follow_up(&self, state: &mut MutexGuard<'_, State>) {
        self.advance(state);
        self.hand_out_work(state);
    }

    pub fn say(&self, level: Level, line: String) {
        self.config.log.say(level, line);
    }

    /// Ends this worker. Its links are cut, so that the others go on without it at once.
    pub fn fail(&self, state: &mut State, error: Error) {
        if state.failure.is_none() && !matches!(error, Error::JobGone) {
            self.say(Level::Error, error.to_string());
        }
        self.end(state, error);
        state.links.sever();
    }

    /// Stops everything but the links.
    pub fn end(&self, state: &mut State, why: Error) {
        state.failure.get_or_insert(why);
        (state.submission, state.run, state.ready) = (None, None, None);
        self.inbox.collect(state);
        state.early.clear();
        state.backlog.clear();
        state.catch_up.history.clear();
        state.transfer.free_memory();
        self.slice_memory.clear();
        self.stop.cancel();
        state.computing += self.work.notify_all();
        self.news.notify_all();
    }

    fn spawn<F: Future<Output = ()> + Send + 'static>(&self, task: impl FnOnce(Arc<Self>) -> F) {
        let Some(node) = self.this.upgrade() else { return };
        let task = task(node.clone());
        self.runtime.spawn(async move {
            let _alarm = Alarm(&node);
            node.stop.run_until_cancelled(task).await;
        });
    }
}

/// A broken invariant in any thread must end the worker aloud, and not leave its ring waiting.
struct Alarm<'a>(&'a Node);

impl Drop for Alarm<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let error = "a thread of ringsum panicked; this is a bug, so please report it";
            self.0.fail(&mut self.0.state.lock(), Error::Failed(error.to_owned()));
        }
    }
}
