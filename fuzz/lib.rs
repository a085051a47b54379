//! A real coordinator and a real worker on loopback, for the targets that attack them.

pub mod proxy;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use ringsum::{Caller, CallerError, Config, Log, NoState, Ring, SharedState};
use ringsum_codec::{Settings, TensorSpec};
use ringsum_protocol::{Quorum, Timing};
use ringsum_secure::{Secret, Stream};
use ringsum_store::Coordinator;
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::runtime::Runtime;

pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    // SAFETY: no handler is installed. Python and an ordinary Rust program do the same.
    unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).enable_all().build().unwrap()
});

pub static SECRET: LazyLock<Secret> = LazyLock::new(|| Secret::new(Some("fuzz")));

pub static COORDINATOR: LazyLock<SocketAddr> = LazyLock::new(|| {
    let _inside = RUNTIME.enter();
    let coordinator = Coordinator::bind(([127, 0, 0, 1], 0).into(), &SECRET).unwrap();
    let address = coordinator.local_address();
    RUNTIME.spawn(coordinator.serve());
    address
});

pub fn coordinator_url() -> String {
    format!("ringsum://{}", *COORDINATOR)
}

/// Founds a job whose only worker is named "w".
pub fn join_alone(job: &str, state_dir: &Path) -> Ring {
    Ring::join(&config(job, state_dir), &mut NoModel).unwrap()
}

pub fn config(job: &str, state_dir: &Path) -> Config {
    let forever = Duration::from_secs(3_600);
    Config {
        tensors: vec![TensorSpec::new("weight", [4, 8])],
        codec: Settings::new(2).unwrap(),
        divisor: None,
        spare_tensors: 0,
        schedule: Default::default(),
        coordinator: coordinator_url(),
        job: job.into(),
        secret: SECRET.clone(),
        quorum: Quorum::at_least(1, 1),
        name: "w".into(),
        start: 0,
        rejoins: true,
        host: String::new(),
        rack: String::new(),
        listen: None,
        advertise: None,
        lockstep: None,
        launch: Default::default(),
        timing: Timing {
            heartbeat_timeout: Duration::from_secs(3),
            step_timeout: forever,
            straggler_wait: ringsum_protocol::StragglerWait::Auto,
        },
        join_timeout: forever,
        write_off_after: forever,
        shares_model: false,
        is_stateless: true,
        same_start: false,
        repeats_work: false,
        history: Some(4),
        state_dir: Some(state_dir.into()),
        threads: None,
        log: Log::channel().0,
        record_from: None,
        desk: None,
    }
}

/// Sends `bytes`, and waits until the other end has dealt with them and hung up.
pub async fn pour(mut stream: Stream, bytes: &[u8]) {
    _ = stream.write_all(bytes).await;
    stream.get_mut().1.send_close_notify();
    _ = stream.flush().await;
    _ = copy(&mut stream, &mut sink()).await;
}

pub struct NoModel;

impl Caller for NoModel {
    fn check_interrupt(&mut self) -> Result<(), CallerError> {
        Ok(())
    }

    fn state(&mut self) -> &mut dyn SharedState {
        // It has no size, so nothing leaks.
        Box::leak(Box::new(NoState))
    }
}
