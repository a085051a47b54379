//! Joins a few workers by hand, to count what a steady step allocates.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use ringsum_codec::{Settings, TensorSpec};
use ringsum_plan::Schedule;
use ringsum_protocol::{
    Call, Goal, Incarnation, Output, Peer, Pool, Quorum, Timing, Turn, View, Worker, bootstrap,
};
use ringsum_secure::Secret;

use super::{Gradient, Workspace};
use crate::node::new_worker;
use crate::{Config, Log};

const NOW: Duration = Duration::ZERO;
const MEMBERS: usize = 6;
const VALUES: usize = 1 << 19;

type Member = (Worker<Workspace>, Arc<RwLock<Workspace>>);

fn first_view() -> View {
    let founders = Vec::from_iter((0..MEMBERS).map(|rank| {
        let (name, incarnation) = (format!("w{rank}"), Incarnation(rank as _));
        let address = ([127, 0, 0, 1], 0).into();
        Peer { name, host: String::new(), rack: String::new(), address, incarnation }.into()
    }));
    bootstrap(&founders, Quorum { workers: MEMBERS, min_workers: MEMBERS }, 0)
}

fn member(view: &Arc<View>, rank: usize, dir: &std::path::Path) -> Member {
    let never = Duration::from_secs(1 << 20);
    let config = Config {
        tensors: vec![TensorSpec::new("weight", [VALUES])],
        codec: Settings::new(32).unwrap(),
        divisor: None,
        schedule: Schedule::Nested,
        coordinator: String::new(),
        job: "steady".into(),
        secret: Secret::new(None),
        quorum: view.quorum,
        name: view.members[rank].worker.name.clone(),
        has_launcher: false,
        host: String::new(),
        rack: String::new(),
        listen: None,
        advertise: None,
        lockstep: None,
        launch: Default::default(),
        timing: Timing {
            heartbeat_timeout: never,
            step_timeout: never,
            straggler_wait: ringsum_protocol::StragglerWait::Forever,
        },
        join_timeout: never,
        write_off_after: never,
        shares_model: false,
        same_start: false,
        history: None,
        state_dir: Some(dir.into()),
        threads: None,
        log: Log::channel().0,
        record_from: None,
    };
    let workspace = Arc::new(RwLock::new(Workspace::open(&config).unwrap()));
    let me = view.members[rank].worker.clone();
    let mut worker = new_worker(&config, me, view.clone(), &workspace);
    worker.advance(NOW);
    let settled = worker.next_settlement().unwrap().perform(&workspace);
    worker.settled(settled);
    (worker, workspace)
}

#[test]
fn a_steady_step_allocates_nothing_for_each_chunk() {
    let (view, dir) = (Arc::new(first_view()), tempfile::tempdir().unwrap());
    let mut members = Vec::from_iter((0..MEMBERS).map(|rank| member(&view, rank, dir.path())));
    let chunks = members[0].0.routing().unwrap().chunks.len();
    let (pool, gradient) =
        (Arc::new(Pool::new(usize::MAX)), Arc::new(vec![1.0f32; VALUES]) as Gradient);

    let mut step = || {
        let mut calls = Vec::from_iter(members.iter_mut().map(|(worker, _)| {
            worker.begin(NOW).unwrap();
            worker.supply(0, gradient.clone(), NOW);
            Call::start(Goal::Finish, worker, NOW)
        }));
        while members.iter().any(|(worker, _)| worker.unseen().next().is_none()) {
            for rank in 0..MEMBERS {
                let (worker, workspace) = &mut members[rank];
                while let Some(job) = worker.next_job() {
                    let done = job.perform(&workspace.read(), &pool, "");
                    worker.complete(done, |_| Default::default(), NOW);
                }
                worker.advance(NOW);
                let from = Incarnation(rank as _);
                while let Some(output) = members[rank].0.poll() {
                    match output {
                        Output::Send { to, message } => {
                            members[to.0 as usize].0.receive(from, message, NOW)
                        }
                        Output::SendChunk { to, frame } => {
                            members[to.0 as usize].0.receive_chunk(from, frame, NOW)
                        }
                        _ => {}
                    }
                }
            }
        }
        for (call, (worker, _)) in calls.iter_mut().zip(&mut members) {
            assert!(matches!(call.turn(worker, NOW), Turn::Return(Ok(Some(_)))));
        }
    };
    step();
    let allocations = allocation_counter::measure(step).count_total as usize;
    // All members together make fewer than one member would, at one for each chunk.
    assert!(allocations < chunks, "{allocations} allocations for {chunks} chunks");
}
