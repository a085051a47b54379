//! Joins a few workers by hand, and counts what a steady step allocates.

use std::path::Path;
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

thread_local! {
    static POOL: Arc<Pool> = Arc::new(Pool::new(usize::MAX));
}

pub type Member = (Worker<Workspace>, Arc<RwLock<Workspace>>);

fn first_view(members: usize) -> View {
    let founders = Vec::from_iter((0..members).map(|rank| {
        let (name, incarnation) = (format!("w{rank}"), Incarnation(rank as _));
        let address = ([127, 0, 0, 1], 0).into();
        Peer {
            name,
            host: String::new(),
            machine: 0,
            number: None,
            rack: String::new(),
            address,
            incarnation,
        }
        .into()
    }));
    bootstrap(&founders, Quorum::at_least(members, members), 0)
}

pub fn members(count: usize, dir: &Path, adjust: impl Fn(&mut Config)) -> Vec<Member> {
    let view = Arc::new(first_view(count));
    (0..count).map(|rank| member(&view, rank, dir, &adjust)).collect()
}

fn member(view: &Arc<View>, rank: usize, dir: &Path, adjust: impl Fn(&mut Config)) -> Member {
    let never = Duration::from_secs(1 << 20);
    let mut config = Config {
        tensors: vec![TensorSpec::new("weight", [VALUES])],
        codec: Settings::new(32).unwrap(),
        divisor: None,
        spare_tensors: 0,
        schedule: Schedule::Nested,
        coordinator: String::new(),
        job: "steady".into(),
        secret: Secret::new(None),
        quorum: view.quorum,
        name: view.members[rank].worker.name.clone(),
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
            heartbeat_timeout: never,
            step_timeout: never,
            straggler_wait: ringsum_protocol::StragglerWait::Forever,
        },
        join_timeout: never,
        write_off_after: never,
        shares_model: false,
        is_stateless: true,
        same_start: false,
        repeats_work: false,
        history: None,
        desk: None,
        state_dir: Some(dir.into()),
        threads: None,
        log: Log::channel().0,
        record_from: None,
    };
    adjust(&mut config);
    let workspace = Arc::new(RwLock::new(Workspace::open(&config).unwrap()));
    let me = view.members[rank].worker.clone();
    let mut worker = new_worker(&config, me, view.clone(), &workspace);
    worker.advance(NOW);
    let settled = worker.next_settlement().unwrap().perform(&workspace);
    worker.settled(settled);
    (worker, workspace)
}

/// `gradients` are by rank and tensor.
pub fn step(members: &mut [Member], gradients: &[Vec<Option<Gradient>>]) {
    let mut calls = Vec::from_iter(members.iter_mut().zip(gradients).map(|((worker, _), own)| {
        worker.begin(NOW).unwrap();
        for (tensor, gradient) in own.iter().enumerate() {
            gradient.iter().for_each(|it| worker.supply(tensor, it.clone(), NOW));
        }
        Call::start(Goal::Finish, worker, NOW)
    }));
    while members.iter().any(|(worker, _)| worker.unseen().next().is_none()) {
        for rank in 0..members.len() {
            let (worker, workspace) = &mut members[rank];
            while let Some(job) = worker.next_job() {
                let done = job.perform(&workspace.read(), &POOL.with(Arc::clone), "");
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
    for (call, (worker, _)) in calls.iter_mut().zip(members) {
        assert!(matches!(call.turn(worker, NOW), Turn::Return(Ok(Some(_)))));
    }
}

/// The chunks of a step of so many values, and what all members together allocate in it.
fn chunks_and_allocations(values: usize) -> (usize, usize) {
    let dir = tempfile::tempdir().unwrap();
    let tensors = vec![TensorSpec::new("weight", [values])];
    let mut members = members(MEMBERS, dir.path(), |config| config.tensors.clone_from(&tensors));
    let chunks = members[0].0.routing().unwrap().chunks.len();
    let gradients = vec![vec![Some(Arc::new(vec![1.0f32; values]) as Gradient)]; MEMBERS];
    let mut step = || step(&mut members, &gradients);
    // One for each version of the residual.
    step();
    step();
    (chunks, allocation_counter::measure(step).count_total as usize)
}

#[test]
fn a_steady_step_allocates_nothing_for_each_chunk() {
    let [(few, usual), (chunks, allocations)] = [VALUES / 4, VALUES].map(chunks_and_allocations);
    // All members together make fewer than one member would, at one for each chunk.
    assert!(allocations < chunks, "{allocations} allocations for {chunks} chunks");
    assert!(
        allocations < usual + (chunks - few) / 4,
        "{allocations}, and {usual} for {few} chunks"
    );
}
