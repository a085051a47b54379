//! Joins a few members' engines by hand, to count what a steady step allocates.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ringsum_codec::{Settings, TensorSpec};
use ringsum_plan::Schedule;
use ringsum_protocol::{Incarnation, Peer, Quorum, Timing, View, bootstrap};
use ringsum_secure::Secret;

use super::{Routing, Run, Submission, Workspace};
use crate::net::Pool;
use crate::{Config, Log};

const MEMBERS: usize = 6;
const VALUES: usize = 1 << 19;

fn first_view() -> View {
    let founders = Vec::from_iter((0..MEMBERS).map(|rank| {
        let (name, incarnation) = (format!("w{rank}"), Incarnation(rank as _));
        let address = ([127, 0, 0, 1], 0).into();
        Peer { name, rack: String::new(), address, incarnation }.into()
    }));
    bootstrap(&founders, Quorum { workers: MEMBERS, min_workers: MEMBERS }, 0)
}

fn member(view: &Arc<View>, rank: usize, dir: &std::path::Path) -> (Arc<Routing>, Workspace) {
    let never = Duration::MAX;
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
        rank: None,
        rack: String::new(),
        listen: None,
        advertise: None,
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
    };
    let mut workspace = Workspace::open(&config).unwrap();
    let Workspace { residual, codec, .. } = &mut workspace;
    residual.settle(residual.holdings().settle(view.run, Some(Default::default()), true));
    let routing = Routing::new(view.clone(), rank, config.schedule, true, codec.layout(), None);
    (Arc::new(routing), workspace)
}

#[test]
fn a_steady_step_allocates_nothing_for_each_chunk() {
    let (view, dir) = (Arc::new(first_view()), tempfile::tempdir().unwrap());
    let members = Vec::from_iter((0..MEMBERS).map(|rank| member(&view, rank, dir.path())));
    let (pool, attempt) = (Arc::new(Pool::new(usize::MAX)), view.start.attempt(view.ring));
    let mut submission = Submission::new(0, 1);
    submission.gradients[0] = Some(Arc::new(vec![1.0; VALUES]));
    submission.finished = Some(Instant::now());

    let step = || {
        let start = |(routing, workspace): &(Arc<Routing>, Workspace)| {
            Run::new(attempt, routing.clone(), &submission, Some(workspace.outputs.clone()))
        };
        let (mut runs, mut sent) = (Vec::from_iter(members.iter().map(start)), Vec::new());
        while !runs.iter().all(Run::is_finished) {
            for (rank, (routing, workspace)) in members.iter().enumerate() {
                while let Some(job) = runs[rank].next_job(&submission, Default::default) {
                    runs[rank].complete(job.perform(workspace, &pool));
                }
                sent.append(&mut runs[rank].outgoing);
                for (to, frame) in sent.drain(..) {
                    runs[to].receive(routing.incarnation(rank), frame).unwrap();
                }
            }
        }
    };
    step();
    let allocations = allocation_counter::measure(step).count_total as usize;
    // All members together make fewer than one member would, at one for each chunk.
    let chunks = members[0].0.chunks.len();
    assert!(allocations < chunks, "{allocations} allocations for {chunks} chunks");
}
