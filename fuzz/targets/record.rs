//! Whatever record a store holds, and whatever founders claim, a job can be founded over it.
#![no_main]

use libfuzzer_sys::fuzz_target;
use ringsum_plan::{Plan, Schedule};
use ringsum_protocol::{Candidate, Record, found};

fuzz_target!(|bytes: &[u8]| {
    let parsed = postcard::from_bytes::<(Record, Candidate, Vec<Candidate>)>(bytes);
    let Ok((previous, first, mut founders)) = parsed else { return };
    founders.push(first);
    let record = found(&founders, Some(&previous), previous.quorum, 0);
    assert_eq!((record.members.len(), record.absent.len()), (founders.len(), 0));

    let racks = Vec::from_iter(record.members.iter().map(|seat| seat.worker.rack.as_str()));
    let plan = Plan::new(&racks, Schedule::Nested, 2, 8, &|blocks| blocks.len() * 4_096);
    assert_eq!(plan.routes(0).len(), plan.chunk_count());
});
