//! However long its residual takes to copy, a worker goes on serving the ring.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use ringsum_codec::{Settings, TensorSpec};
use ringsum_protocol::{Quorum, StragglerWait, Timing};
use ringsum_secure::Secret;
use ringsum_store::Coordinator;

use crate::CallerError;
use crate::config::Config;
use crate::log::Log;
use crate::ring::{Caller, NoState, Ring, SharedState};

const STUCK_AFTER: Duration = Duration::from_secs(60);

pub(in crate::ring) struct Script(pub NoState);

impl Caller for Script {
    fn check_interrupt(&mut self) -> Result<(), CallerError> {
        Ok(())
    }

    fn state(&mut self) -> &mut dyn SharedState {
        &mut self.0
    }
}

/// Calls `test` with w0 of two workers, and a function that closes w1 and returns whether w0 then
/// enters the next view.
pub(in crate::ring) fn with_two_workers(test: impl FnOnce(&Ring, &dyn Fn() -> bool)) {
    let (runtime, dir) = (tokio::runtime::Runtime::new().unwrap(), tempfile::tempdir().unwrap());
    let secret = Secret::new(None);
    let bind = async { Coordinator::bind(([127, 0, 0, 1], 0).into(), &secret).unwrap() };
    let coordinator = runtime.block_on(bind);
    let url = format!("ringsum://{}", coordinator.local_address());
    runtime.spawn(coordinator.serve());

    let join = |name: &str| {
        let config = Config {
            tensors: vec![TensorSpec::new("weight", vec![1 << 17])],
            codec: Settings::new(2).unwrap(),
            divisor: None,
            spare_tensors: 0,
            schedule: Default::default(),
            coordinator: url.clone(),
            job: "copying".into(),
            secret: secret.clone(),
            quorum: Quorum::at_least(2, 1),
            name: name.into(),
            number: None,
            start: 0,
            rejoins: true,
            host: String::new(),
            rack: String::new(),
            listen: None,
            advertise: None,
            lockstep: None,
            launch: Default::default(),
            timing: Timing {
                heartbeat_timeout: STUCK_AFTER,
                step_timeout: STUCK_AFTER,
                straggler_wait: StragglerWait::Forever,
            },
            join_timeout: STUCK_AFTER,
            write_off_after: STUCK_AFTER,
            shares_model: false,
            is_stateless: true,
            same_start: false,
            repeats_work: false,
            history: None,
            desk: None,
            state_dir: Some(dir.path().into()),
            threads: None,
            log: Log::channel().0,
            record_from: None,
        };
        Ring::join(&config, &mut Script(NoState)).unwrap()
    };
    let (ours, other) = thread::scope(|scope| {
        let other = scope.spawn(|| join("w1"));
        (join("w0"), other.join().unwrap())
    });
    test(&ours, &|| {
        other.detach();
        let (entered, has_entered) = mpsc::channel();
        let node = ours.node.clone();
        thread::spawn(move || {
            while node.state.lock().worker.consensus().view().members.len() == 2 {
                thread::sleep(Duration::from_millis(10));
            }
            // The residual is settled after the view is entered, and must not hold the state either.
            thread::sleep(Duration::from_millis(100));
            drop(node.state.lock());
            entered.send(())
        });
        has_entered.recv_timeout(STUCK_AFTER).is_ok()
    });
}

#[test]
fn a_view_change_does_not_wait_for_the_residual_to_be_read() {
    with_two_workers(|ring, change_view| {
        let reading = ring.node.workspace.read();
        let has_changed = change_view();
        drop(reading);
        assert!(has_changed);
    });
}
