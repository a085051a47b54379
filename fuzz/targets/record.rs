//! Whatever view a store holds, and whatever first members claim, a job can be bootstrapped over
//! it.
#![no_main]

use libfuzzer_sys::fuzz_target;
use ringsum_plan::{Plan, Schedule};
use ringsum_protocol::{Candidate, View, bootstrap};

fuzz_target!(|bytes: &[u8]| {
    let parsed = postcard::from_bytes::<(View, Candidate, Vec<Candidate>)>(bytes);
    let Ok((previous, first, mut first_members)) = parsed else { return };
    first_members.push(first);
    let view = bootstrap(&first_members, Some(&previous), previous.quorum, 0);
    assert_eq!((view.members.len(), view.absent.len()), (first_members.len(), 0));

    let racks = Vec::from_iter(view.members.iter().map(|member| member.worker.rack.as_str()));
    let plan = Plan::new(&racks, Schedule::Nested, 2, 8, &|blocks| blocks.len() * 4_096);
    assert_eq!(plan.routes(0).len(), plan.chunk_count());
});
