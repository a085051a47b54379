//! Any messages, views and faults, in any order, must leave a member standing, and must never make
//! it commit an attempt whose result it does not hold.
#![no_main]

use std::sync::Arc;
use std::time::Duration;

use libfuzzer_sys::fuzz_target;
use ringsum_protocol::consensus::Output;
use ringsum_protocol::{
    Candidate, Consensus, Fault, Founder, Incarnation, Message, Peer, Proposal, Quorum, Stored,
    Timing, View, Vote, bootstrap,
};

#[derive(serde::Deserialize)]
enum Event {
    Wait { milliseconds: u16 },
    Receive(Incarnation, Message),
    Suspect(Incarnation, Fault),
    Admit(Candidate),
    StoreHoldsOurs { may_be_rolled_back: bool },
    StoreHolds { view: Option<Arc<View>>, may_be_rolled_back: bool },
    Swapped,
    Ready(Vote),
}

fn first_member(number: u64) -> Founder {
    let (name, address) = (format!("w{number}"), ([127, 0, 0, 1], 0).into());
    Peer { name, host: String::new(), machine: 0, number: None, rack: String::new(), address, incarnation: Incarnation(number) }.into()
}

fuzz_target!(|bytes: &[u8]| {
    let Some((rank, mut bytes)) = bytes.split_first() else { return };
    let first_members = [0, 1, 2].map(first_member);
    let view = bootstrap(&first_members, Quorum::at_least(3, 2), 0);
    let timing = Timing {
        heartbeat_timeout: Duration::from_secs(1),
        step_timeout: Duration::from_secs(9),
        straggler_wait: ringsum_protocol::StragglerWait::After(Duration::from_secs(1)),
    };
    let (mut now, mut held) = (Duration::ZERO, None);
    let me = first_members[usize::from(rank % 3)].worker.clone();
    let mut member = Consensus::new(me, timing, Arc::new(view), now);
    while member.poll().is_some() {}

    member.set_can_abstain(true);

    while let Ok((event, rest)) = postcard::take_from_bytes(bytes) {
        bytes = rest;
        let (ours, version) = (member.view().clone(), 0);
        match event {
            Event::Wait { milliseconds } => now += Duration::from_millis(milliseconds.into()),
            Event::Receive(from, message) => member.receive(from, message, now),
            Event::Suspect(peer, fault) => member.suspect(peer, fault, now),
            Event::Admit(candidate) => {
                member.propose(Proposal::Admit { candidate, ring: ours.ring });
            }
            Event::StoreHoldsOurs { may_be_rolled_back } => {
                member.store_read(
                    Ok(Stored { version, view: Some(ours), may_be_rolled_back, empty_for: None }),
                    now,
                );
            }
            Event::StoreHolds { view, may_be_rolled_back } => {
                member.store_read(
                    Ok(Stored { version, view, may_be_rolled_back, empty_for: None }),
                    now,
                );
            }
            Event::Swapped => member.store_swapped(Ok(()), now),
            Event::Ready(vote) if held.is_none() && member.attempt().is_some() => {
                held = member.attempt();
                member.hand_in(now);
                member.contributed();
                member.ready(vote, &member.roll(vote.result.digest % 2 == 0), now);
            }
            Event::Ready(_) => {}
        }
        member.tick(now);
        while let Some(output) = member.poll() {
            match output {
                Output::Commit(commit) => assert_eq!(held.take(), Some(commit.attempt)),
                Output::Ring(_) => held = None,
                _ => {}
            }
        }
        _ = (member.awaited(), member.blocked().map(ToString::to_string));
    }
});
