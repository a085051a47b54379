//! What a ring says while it is split three ways, and as it heals link by link.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::consensus::Output;
use ringsum_protocol::{
    Consensus, Fault, Incarnation, Message, Peer, Quorum, Stored, StragglerWait, Timing, View,
    bootstrap,
};

const MEMBERS: usize = 97;
const TRIP: Duration = Duration::from_millis(1);
const TIMEOUT: Duration = Duration::from_secs(3);
const HEALS_AT: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, Default)]
struct Sent {
    messages: usize,
    bytes: usize,
}

struct Ring {
    workers: Vec<Consensus>,
    store: (u64, Arc<View>),
    in_flight: Vec<(usize, usize, Message)>,
    /// When each dial across the split gives up, by caller and callee.
    dials: BTreeMap<(usize, usize), Duration>,
    sent: Vec<Sent>,
    now: Duration,
}

impl Ring {
    fn new() -> Self {
        let founders = Vec::from_iter((0..MEMBERS).map(|rank| {
            let (name, incarnation) = (format!("w{rank:04}"), Incarnation(rank as u64));
            let address = ([10, 0, 0, rank as u8], 0).into();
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
        let quorum = Quorum::at_least(MEMBERS, MEMBERS / 2 + 1);
        let view = Arc::new(bootstrap(&founders, quorum, 0));
        let straggler_wait = StragglerWait::Auto;
        let timing =
            Timing { heartbeat_timeout: TIMEOUT, step_timeout: 200 * TIMEOUT, straggler_wait };
        let workers = founders.into_iter().enumerate().map(|(rank, founder)| {
            let mut worker = Consensus::new(founder.worker, timing, view.clone(), Duration::ZERO);
            let strides = [1, 4, 16, 64].into_iter().flat_map(|stride| [stride, MEMBERS - stride]);
            worker.meet(strides.map(|stride| (rank + stride) % MEMBERS));
            worker.set_residual_norm(1.0);
            worker.hand_in(Duration::ZERO);
            worker
        });
        let (workers, sent) = (workers.collect(), vec![Sent::default(); MEMBERS]);
        let (in_flight, dials, now) = Default::default();
        Self { workers, store: (1, view), in_flight, dials, sent, now }
    }

    /// TCP finds each link again at a moment of its own, within a second of the heal.
    fn is_cut(&self, a: usize, b: usize) -> bool {
        let lag = Duration::from_millis((a * b * 7919 + (a + b) * 104_729) as u64 % 1000);
        3 * a / MEMBERS != 3 * b / MEMBERS && (TRIP * 10..HEALS_AT + lag).contains(&self.now)
    }

    fn pass(&mut self) {
        self.now += TRIP;
        let mut woken = [false; MEMBERS];
        for (from, to, message) in std::mem::take(&mut self.in_flight) {
            self.workers[to].receive(Incarnation(from as u64), message, self.now);
            woken[to] = true;
        }
        let dials = std::mem::take(&mut self.dials).into_iter();
        let ended: BTreeMap<_, _>;
        (ended, self.dials) = dials.partition(|&(_, at)| at <= self.now);
        for (from, to) in ended.into_keys() {
            if self.is_cut(from, to) {
                self.workers[from].suspect(Incarnation(to as u64), Fault::Silent, self.now);
            }
        }
        let is_due = |rank: usize| (self.now.as_millis() as usize + rank).is_multiple_of(10);
        for rank in Vec::from_iter((0..MEMBERS).filter(|&rank| woken[rank] || is_due(rank))) {
            self.drive(rank);
        }
    }

    fn drive(&mut self, rank: usize) {
        let now = self.now;
        self.workers[rank].tick(now);
        while let Some(output) = self.workers[rank].poll() {
            match output {
                Output::Send { to, message } => self.send(rank, to.0 as usize, message),
                Output::ReadStore { .. } => {
                    let (version, view) = (self.store.0, Some(self.store.1.clone()));
                    let stored =
                        Stored { version, view, may_be_rolled_back: false, empty_for: None };
                    self.workers[rank].store_read(Ok(stored), now);
                }
                Output::SwapStore { version, view } => {
                    if version == self.store.0 {
                        self.store = (version + 1, view);
                    }
                    self.workers[rank].store_swapped(Ok(()), now);
                }
                _ => {}
            }
        }
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        if self.is_cut(from, to) {
            self.dials.entry((from, to)).or_insert(self.now + TIMEOUT);
            return;
        }
        self.sent[from].messages += 1;
        self.sent[from].bytes += postcard::to_stdvec(&message).expect("it serializes").len();
        self.in_flight.push((from, to, message));
    }

    /// What all have sent since this was last called, and the most bytes that one has.
    fn take_sent(&mut self) -> (Sent, usize) {
        let each = std::mem::replace(&mut self.sent, vec![Sent::default(); MEMBERS]);
        let messages = each.iter().map(|sent| sent.messages).sum();
        let bytes = || each.iter().map(|sent| sent.bytes);
        (Sent { messages, bytes: bytes().sum() }, bytes().max().unwrap_or(0))
    }
}

#[test]
fn a_ring_that_was_split_three_ways_heals_whole_within_a_budget() {
    let mut ring = Ring::new();
    (0..10).for_each(|_| ring.pass());
    for rank in 0..MEMBERS {
        for other in Vec::from_iter(ring.workers[rank].neighbours().map(|peer| peer.incarnation)) {
            ring.dials.insert((rank, other.0 as usize), TIMEOUT);
        }
    }
    while ring.now < HEALS_AT {
        ring.pass();
    }
    let while_split = ring.take_sent();
    while ring.workers.iter().any(|worker| worker.view().ring.number == 1) {
        assert!(ring.now < HEALS_AT + TIMEOUT / 2, "it has not healed");
        ring.pass();
    }
    let while_healing = ring.take_sent();
    for (all, most_bytes) in [while_split, while_healing] {
        assert!(all.messages < 200 * MEMBERS && all.bytes < 65_000 * MEMBERS, "{all:?}");
        assert!(most_bytes < 250_000, "one member sent {most_bytes} bytes");
    }
    assert_eq!(ring.store.1.members.len(), MEMBERS);
}
