//! Whatever the first members claim to be, a job can be bootstrapped and planned.
#![no_main]

use libfuzzer_sys::fuzz_target;
use ringsum_plan::{Plan, Schedule};
use ringsum_protocol::{Founder, Peer, Quorum, bootstrap};

fuzz_target!(|bytes: &[u8]| {
    let parsed = postcard::from_bytes::<(Quorum, (Peer, f64), Vec<(Peer, f64)>)>(bytes);
    let Ok((quorum, first, others)) = parsed else { return };
    let founder = |(worker, leftover)| Founder { worker, leftover };
    let first_members = Vec::from_iter(others.into_iter().chain([first]).map(founder));
    let view = bootstrap(&first_members, quorum, 0);
    assert_eq!((view.members.len(), view.absent.len()), (first_members.len(), 0));

    let racks = Vec::from_iter(view.members.iter().map(|member| member.worker.rack.as_str()));
    let plan = Plan::new(&racks, Schedule::Nested, 2, 8, &|blocks| blocks.len() * 4_096);
    assert_eq!(plan.routes(0).len(), plan.chunk_count());
});
