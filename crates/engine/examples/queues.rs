//! Times a step of real plans and engines on a model of links and cores, which has no noise.
//!
//! `cargo run -p ringsum-engine --example queues -- members=256 values=12e6 rate=1e8 cores=32`
//!
//! Each direction of a link is one queue, and nothing is lost. `journal/stars-and-sites.md` uses it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ringsum_engine::{Arrival, Due, Pass, Routing, Run, Shape};
use ringsum_plan::model::{BLOCK_VALUES, hop_len};
use ringsum_plan::{Plan, Schedule, Site};

/// Rates are in bits a second, `burst` is in bytes, and the rest are counts or seconds.
const DEFAULTS: [(&str, f64); 13] = [
    ("members", 256.0),
    ("rack", 16.0),
    ("hall", 1e4),
    ("values", 12e6),
    // If it is given, the model has 32 equal layers of so many columns, as in the goodput benchmark.
    ("columns", 0.0),
    ("rate", 1e8),
    ("burst", 0.0),
    ("latency", 100e-6),
    ("backward", 0.0),
    // Those that all members share, and what a value and a message take of one.
    ("cores", 1e4),
    ("threads", 2.0),
    ("value", 2.4e-9),
    ("message", 70e-6),
];
const FRAME_OVER_PAYLOAD: f64 = 1514.0 / 1448.0;

/// Like the benchmark's speech model: twelve Conformer layers and two tables, in strips of 64 rows.
struct Model {
    /// The tiles before each block, and then all.
    tiles: Vec<usize>,
    tensor_of: Vec<usize>,
}

impl Model {
    fn new(values: f64, columns: f64) -> Self {
        let side = (0.75 * values / (12.0 * 23.0)).sqrt() / 64.0;
        let layer =
            [(4., 1.), (1., 4.), (3., 1.), (1., 1.), (2., 1.), (1., 1.), (4., 1.), (1., 4.)];
        let mut shapes = [&layer.repeat(12)[..], &[(46., 1.); 2]].concat();
        if columns > 0.0 {
            shapes = vec![(values / 32.0 / columns / 64.0 / side, columns / 64.0 / side); 32];
        }
        let (mut tiles, mut tensor_of, mut total) = (vec![0], Vec::new(), 0.0);
        for (tensor, (rows, columns)) in shapes.into_iter().enumerate() {
            let strips = f64::ceil(rows * side);
            for _ in 0..strips as usize {
                total += rows * side * columns * side / strips;
                tiles.push(total as usize);
                tensor_of.push(tensor);
            }
        }
        Self { tiles, tensor_of }
    }

    fn tiles(&self, blocks: Range<usize>) -> Range<usize> {
        self.tiles[blocks.start]..self.tiles[blocks.end]
    }
}

impl Shape for Model {
    fn tensor_count(&self) -> usize {
        self.tensor_of[self.tensor_of.len() - 1] + 1
    }

    fn tensors_in(&self, blocks: Range<usize>) -> Range<usize> {
        self.tensor_of[blocks.start]..self.tensor_of[blocks.end - 1] + 1
    }

    fn values(&self, blocks: Range<usize>) -> usize {
        self.tiles(blocks).len() * BLOCK_VALUES
    }

    fn message_len(&self, blocks: Range<usize>, extra_bits: i8) -> usize {
        hop_len(self.tiles(blocks), 2, extra_bits)
    }

    fn divisor_block(&self) -> Option<usize> {
        None
    }

    fn plan(&self, sites: &[Site<'_>], schedule: Schedule) -> Plan {
        Plan::new(sites, schedule, 2, self.tensor_of.len(), &|blocks| self.message_len(blocks, 0))
            .with_narrow_first_hops(true)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Frame {
    from: usize,
    chunk: usize,
    is_result: bool,
    bytes: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Supplied(usize),
    AtThePort(Frame),
    Arrived(Frame),
    Encoded(usize),
    Decoded(usize),
}

struct Member {
    run: Run<Frame>,
    busy_threads: usize,
    /// When each direction of its link has sent all that it has.
    out_free: f64,
    in_free: f64,
    /// For how long each has been busy.
    busy: [f64; 2],
}

fn main() {
    let mut settings = BTreeMap::from(DEFAULTS);
    for word in std::env::args().skip(1) {
        let (key, value) = word.split_once('=').expect("key=value");
        *settings.get_mut(key).expect("a known key") = value.parse().expect("a number");
    }
    let count = |key| settings[key] as usize;
    let racks = Vec::from_iter(
        (0..count("members"))
            .map(|it| format!("{:04}/{:04}", it / count("hall"), it / count("rack"))),
    );
    let sites = Vec::from_iter(racks.iter().map(|rack| Site::from(rack.as_str())));
    let (model, slow) =
        (Model::new(settings["values"], settings["columns"]), vec![false; sites.len()]);
    let mut members = Vec::from_iter((0..sites.len()).map(|rank| {
        let routing = Arc::new(Routing::new(&sites, &slow, rank, Schedule::Auto, &model));
        let run = Run::new(routing, Duration::ZERO);
        Member { run, busy_threads: 0, out_free: f64::MIN, in_free: f64::MIN, busy: [0.0; 2] }
    }));

    let at = |seconds: f64, rank, event| Reverse((Duration::from_secs_f64(seconds), rank, event));
    let mut events = BinaryHeap::new();
    for tensor in 0..model.tensor_count() {
        let before = model.tiles[model.tensor_of.partition_point(|&it| it < tensor)];
        let share = 1.0 - (before * BLOCK_VALUES) as f64 / settings["values"];
        let supply = |rank| at(share * settings["backward"], rank, Event::Supplied(tensor));
        events.extend((0..members.len()).map(supply));
    }
    let mut cores = BinaryHeap::from(vec![Reverse(Duration::ZERO); count("cores")]);
    let seconds_per_byte = 8.0 * FRAME_OVER_PAYLOAD / settings["rate"];
    let (burst, mut end, mut longest_queue) = (settings["burst"] * seconds_per_byte, 0.0, 0.0_f64);
    while let Some(Reverse((time, rank, event))) = events.pop() {
        let (member, now) = (&mut members[rank], time.as_secs_f64());
        match event {
            Event::Supplied(0) => member.run.release(time),
            Event::Supplied(tensor) => member.run.supply(tensor, time),
            Event::AtThePort(frame) => {
                let takes = frame.bytes as f64 * seconds_per_byte;
                member.in_free = member.in_free.max(now - takes - burst) + takes;
                member.busy[1] += takes;
                longest_queue = longest_queue.max((member.in_free - now) / seconds_per_byte);
                let arrives = member.in_free.max(now) + settings["latency"];
                events.push(at(arrives, rank, Event::Arrived(frame)));
            }
            Event::Arrived(frame) => {
                let pass = if frame.is_result { Pass::Gather } else { Pass::Reduce };
                let arrival = Arrival { chunk: frame.chunk, pass, len: Some(frame.bytes) };
                member.run.receive(|it| it == frame.from, arrival, frame, time).expect("it is due");
            }
            Event::Encoded(chunk) => {
                let planned = &member.run.routing().chunks[chunk];
                let (is_result, bytes) = (planned.route.parent.is_none(), planned.message_bytes);
                member.run.encoded(
                    chunk,
                    Frame { from: rank, chunk, is_result, bytes },
                    bytes,
                    time,
                );
                member.busy_threads -= 1;
            }
            Event::Decoded(chunk) => {
                member.run.decoded(chunk);
                (member.busy_threads, end) = (member.busy_threads - 1, now);
            }
        }
        for (to, frame) in member.run.outgoing.drain(..) {
            let takes = frame.bytes as f64 * seconds_per_byte;
            member.out_free = member.out_free.max(now - burst) + takes;
            member.busy[0] += takes;
            let event = Event::AtThePort(Frame { from: rank, ..frame });
            events.push(at(member.out_free.max(now), to, event));
        }
        while member.busy_threads < count("threads")
            && let Some((chunk, due)) = member.run.next_job(|_| Some(()))
        {
            // An encoding is three fifths of a value's cost, and each message that is read a fifth.
            let (encodings, messages, event) = match due {
                Due::Encode { children } => (1.0, children.len() as f64, Event::Encoded(chunk)),
                Due::Decode { .. } => (0.0, 1.0, Event::Decoded(chunk)),
            };
            let values = member.run.routing().chunks[chunk].values as f64;
            let takes = values * settings["value"] * (0.6 * encodings + 0.2 * messages)
                + settings["message"] * (encodings + messages) * 2.0 / 3.0;
            let ends = cores.pop().expect("a core").0.max(time) + Duration::from_secs_f64(takes);
            cores.push(Reverse(ends));
            events.push(Reverse((ends, rank, event)));
            member.busy_threads += 1;
        }
    }
    assert!(members.iter().all(|member| member.run.is_finished()));
    let floor =
        2.0 * 2.0 * settings["values"] * (1.0 - 1.0 / settings["members"]) / settings["rate"];
    let (exposed, chunks) = (end - settings["backward"], members[0].run.routing().chunks.len());
    println!(
        "{exposed:.3} s, {:.2}x the floor, {chunks} chunks, at most {:.0} kB at a port",
        exposed / floor,
        longest_queue / 1e3
    );
    let [out, into] = [0, 1].map(|way| members.iter().map(|it| it.busy[way]).fold(0.0, f64::max));
    let mean = members.iter().map(|it| it.busy[0]).sum::<f64>() / members.len() as f64;
    println!(
        "links were busy for {mean:.3} s on average, and at most {out:.3} out and {into:.3} in"
    );
}
