//! The worker, and what carries out its outputs, under one lock.
//!
//! Three kinds of thread meet here: the caller's, the network's, and those that compute. Each does
//! its slow work outside the lock, and then gives the worker an event through [`Node::update`].

mod catch_up;
mod compute;
mod drive;
mod inbox;
mod lockstep;
mod metrics;
mod probe;
mod run_note;
mod serve;
mod transfer;

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use ringsum_codec::Layout;
use ringsum_protocol::{History, Peer, Pool, Retention, Settings, Sharding, View, Worker};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio_util::sync::CancellationToken;

pub use self::compute::network_threads;
use self::inbox::Inbox;
use self::metrics::RecentSteps;
use self::transfer::TransferLines;
use crate::Error;
use crate::backend::{Outputs, Workspace};
use crate::config::Config;
use crate::job_config::JobConfig;
use crate::net::{Acceptor, Inbound, Links};
use crate::record::Recorder;
use crate::registry::Registry;
use crate::residual::Roster;
use crate::rpc::RpcClient;
use crate::slice_memory::SliceMemory;
use crate::timeline::Timeline;

pub struct Node {
    pub config: Config,
    pub layout: Layout,
    job_config: ringsum_protocol::rendezvous::JobConfig,
    pub rpc: RpcClient,
    pub registry: Registry,
    /// The last ring of which the run's note has been told.
    noted_ring: AtomicU32,
    /// How full the store was when we last looked.
    store_tenths: AtomicU32,
    has_missed_metrics: AtomicBool,
    /// Some attempt has come to a NaN or an infinity in the gradient that was last begun.
    pub has_non_finite: AtomicBool,
    pub bytes_sent: AtomicU64,
    /// Background traffic: responses to requests, and probes.
    pub background_bytes_sent: AtomicU64,
    /// Of chunks and background traffic.
    pub bytes_received: AtomicU64,
    pub timeline: Timeline,
    pub recorder: Option<Arc<Recorder>>,
    pub slice_memory: SliceMemory,
    pub inbox: Inbox,
    pub outputs: Arc<Outputs>,
    roster: Arc<Mutex<Roster>>,
    /// Taken after `state`, if both are. While `state` is held, only for a moment.
    pub workspace: Arc<RwLock<Workspace>>,
    pub state: Mutex<State>,
    /// Wakes the caller's thread.
    pub news: Condvar,
    /// Wakes the threads that compute.
    work: Condvar,
    /// Wakes the task that keeps time.
    timer: Notify,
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
    pub worker: Worker<Workspace>,
    pub links: Links<Node>,
    /// How often the caller has been woken, so that it misses no news while it is not asleep.
    pub wakes: u64,
    /// What the timer is set for.
    deadline: Duration,
    /// How many compute threads are at work, or have been woken to it.
    computing: usize,
    /// When the network threads will have made up for the time that they spent on jobs.
    pitch_in_from: Instant,
    /// How many jobs in a row have taken next to no time, as those of empty chunks do.
    short_jobs: usize,
    stopped_since: Option<Duration>,
    transfer: TransferLines,
    recent_steps: RecentSteps,
}

/// What a worker has by the time that it has found its job.
pub struct Parts {
    pub config: Config,
    pub workspace: Workspace,
    pub rpc: RpcClient,
    pub registry: Registry,
    pub acceptor: Acceptor,
}

pub fn new_worker(
    config: &Config,
    me: Peer,
    view: Arc<View>,
    workspace: &Arc<RwLock<Workspace>>,
) -> Worker<Workspace> {
    let (gradient_bytes, result_bytes) = sizes(workspace.read().codec.layout());
    let settings = Settings {
        job: config.job.clone(),
        shape: Box::new(workspace.read().shape()),
        gradient_bytes,
        schedule: config.schedule,
        timing: config.timing,
        join_timeout: config.join_timeout,
        write_off_after: config.write_off_after,
        shares_model: config.shares_model,
        same_start: config.same_start,
    };
    let retention = Retention::new(gradient_bytes, config.history);
    let history = History::new(Sharding::new(result_bytes), retention);
    let mut worker = Worker::new(me, view, settings, workspace.clone(), history, Duration::ZERO);
    if !(config.shares_model || config.is_stateless) {
        worker.set_needs_step_zero();
    }
    if config.repeats_work {
        worker.set_repeats_work();
    }
    if config.desk.is_some() {
        worker.set_needs_empty_rounds();
    }
    worker.set_replace_after(crate::orders::from_env().unwrap_or_default().replace_after);
    config.lockstep.inspect(|lockstep| worker.set_lockstep_patience(lockstep.patience));
    worker
}

/// The bytes of a gradient in float32, and of a result.
fn sizes(layout: &Layout) -> (usize, usize) {
    (size_of::<f32>() * layout.buffer_len(), layout.result_len(0..layout.block_count()))
}

impl Node {
    /// Must be called inside the runtime that is to run its tasks.
    pub fn start(parts: Parts, view: Arc<View>, inbound_links: Vec<Inbound>) -> Arc<Self> {
        let Parts { config, mut workspace, rpc, registry, acceptor } = parts;
        let (layout, outputs) = (workspace.codec.layout().clone(), workspace.outputs.clone());
        let (gradient_bytes, result_bytes) = sizes(&layout);
        let compute_threads = compute::thread_count(&config, &layout);
        workspace.threads = compute_threads.max(1);
        let roster = workspace.residual.roster.clone();
        roster.lock().follow(&view);
        let workspace = Arc::new(RwLock::new(workspace));

        let record = |from| Recorder::new(&config.job, rpc.identity.me.clone(), view.clone(), from);
        let recorder = config.record_from.map(record).map(Arc::new);

        let node = Arc::new_cyclic(|this: &Weak<Self>| {
            let state = State {
                worker: new_worker(&config, rpc.identity.me.clone(), view, &workspace),
                links: Links::new(rpc.identity.clone(), this.clone(), Handle::current()),
                wakes: 0,
                deadline: Duration::ZERO,
                computing: 0,
                pitch_in_from: Instant::now(),
                short_jobs: 0,
                stopped_since: None,
                transfer: TransferLines::default(),
                recent_steps: RecentSteps::default(),
            };
            Self {
                compute_threads,
                job_config: JobConfig::of(&config).encoded(),
                config,
                layout,
                rpc,
                registry,
                noted_ring: AtomicU32::new(0),
                store_tenths: AtomicU32::new(0),
                has_missed_metrics: AtomicBool::new(false),
                has_non_finite: AtomicBool::new(false),
                bytes_sent: AtomicU64::new(0),
                background_bytes_sent: AtomicU64::new(0),
                bytes_received: AtomicU64::new(0),
                timeline: Timeline::default(),
                recorder,
                slice_memory: SliceMemory::default(),
                inbox: Inbox::default(),
                outputs,
                roster,
                workspace,
                state: Mutex::new(state),
                news: Condvar::new(),
                work: Condvar::new(),
                timer: Notify::new(),
                serving_history: Semaphore::new(1),
                // A step holds its whole result, and the wider messages that are on their way.
                pool: Arc::new(
                    Pool::new(gradient_bytes / 8 * 9 + (16 << 20))
                        .with_usual_bytes(4 * result_bytes + (16 << 20)),
                ),
                epoch: Instant::now(),
                runtime: Handle::current(),
                stop: CancellationToken::new(),
                this: this.clone(),
            }
        });
        node.start_computing(compute_threads);
        node.update(|state, _| {
            for inbound in inbound_links {
                state.links.accept(inbound.worker.incarnation, inbound.stream);
            }
        });
        node.spawn(|node| async move { node.serve(acceptor).await });
        node.spawn(|node| async move { node.keep_time().await });
        let tail_probe = node.state.lock().links.tail_probe.clone();
        node.spawn(|_| async move { tail_probe.run().await });
        node.spawn(|node| async move { node.collect_tensors().await });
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

    /// Gives the worker an event, and carries out whatever follows.
    pub fn update<T>(&self, event: impl FnOnce(&mut State, Duration) -> T) -> T {
        let (mut state, now) = (self.state.lock(), self.now());
        let result = event(&mut state, now);
        state.worker.advance(now);
        self.follow_up(&mut state);
        result
    }

    /// Carries out what the worker has come to. The lock may be let go meanwhile.
    pub fn follow_up(&self, state: &mut MutexGuard<'_, State>) {
        self.carry_out(state);
        self.hand_out_work(state);
    }

    fn fail(&self, error: Error) {
        let state = &mut *self.state.lock();
        state.worker.fail(error);
        self.carry_out(state);
    }

    /// Stops everything but the links, once the worker has ended.
    pub fn stop(&self, state: &mut State) {
        self.inbox.collect(state, self.now());
        state.transfer.hang_up();
        self.slice_memory.clear();
        self.stop.cancel();
        state.computing += self.work.notify_all();
        state.wakes += 1;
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
            self.0.fail(Error::Failed(error.to_owned()));
        }
    }
}
