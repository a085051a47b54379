//! One file of a job's record: what one worker saw of a range of rounds. The structs here are the
//! format, and python/ringsum/tools/report/reading.py reads it.

use std::collections::{BTreeMap, HashMap};

use ringsum_protocol::{Incarnation, Peer};
use serde::Serialize;

pub const ROUNDS: u64 = 2048;
/// A ring that keeps changing, and never steps, must not fill the memory.
const MOST_EVENTS: usize = 4096;
const VERSION: u32 = 1;
pub const NOBODY: i64 = -1;

/// A round that has committed. Workers are places in the page's list, and times are milliseconds.
#[derive(Clone, Copy)]
pub struct Row {
    pub round: i64,
    pub time: i64,
    /// The model's steps before it.
    pub step: i64,
    pub purpose: i64,
    pub flush: i64,
    pub members: i64,
    /// -1 for a refusal.
    pub gradients: i64,
    pub skips: i64,
    /// One of those that were skipped. They take turns.
    pub skipped: i64,
    pub slowest: i64,
    /// The slowest caller's work, and by how much the others' mean and the shortest were less.
    pub work: i64,
    pub over_mean: i64,
    pub over_shortest: i64,
    /// Of the mean work, what went into reading data and into the last update.
    pub data: i64,
    pub update: i64,
    pub frozen: i64,
    /// The ends of the flow that held the round up.
    pub sender: i64,
    pub receiver: i64,
}

#[derive(Clone, Serialize)]
pub struct Event {
    /// The round that was under way, or next.
    pub round: u64,
    pub time: i64,
    pub what: String,
    pub who: Vec<i64>,
    pub why: String,
    pub seconds: f64,
}

/// What is the same throughout a worker's run.
#[derive(Clone, Serialize)]
pub struct Heading {
    pub job: String,
    pub run: String,
    pub writer: String,
    /// When the writer called `join`, in seconds since 1970. All other times count from it.
    pub began: f64,
    pub workers: usize,
    pub lockstep: bool,
    /// The script has said which step its model is at.
    pub is_numbered: bool,
}

#[derive(Clone, Default)]
pub struct Page {
    pub number: u64,
    pub rows: Vec<Row>,
    pub is_written: bool,
    events: Vec<Event>,
    names: Vec<[String; 2]>,
    places: HashMap<Incarnation, i64>,
}

#[derive(Serialize)]
pub struct Contents {
    version: u32,
    #[serde(flatten)]
    heading: Heading,
    /// Each worker that the page mentions, and its host.
    names: Vec<[String; 2]>,
    rounds: BTreeMap<&'static str, Vec<i64>>,
    events: Vec<Event>,
}

impl Page {
    pub fn new(number: u64) -> Self {
        Self { number, ..Self::default() }
    }

    pub fn place(&mut self, peer: Option<&Peer>) -> i64 {
        let Some(Peer { name, host, incarnation, .. }) = peer else { return NOBODY };
        *self.places.entry(*incarnation).or_insert_with(|| {
            self.names.push([name.clone(), host.clone()]);
            self.names.len() as i64 - 1
        })
    }

    pub fn note(&mut self, event: Event) {
        self.events.truncate(MOST_EVENTS);
        self.events.push(event);
    }

    /// By columns, and with the counters as differences, since that is what compresses well.
    pub fn contents(self, heading: Heading) -> Contents {
        let column = |field: fn(&Row) -> i64| Vec::from_iter(self.rows.iter().map(field));
        let differences = |field: fn(&Row) -> i64| {
            let values = self.rows.iter().map(field);
            Vec::from_iter(values.scan(0, |last, it| Some(it - std::mem::replace(last, it))))
        };
        let rounds = BTreeMap::from([
            ("round", differences(|row| row.round)),
            ("time", differences(|row| row.time)),
            ("step", differences(|row| row.step)),
            ("purpose", column(|row| row.purpose)),
            ("flush", column(|row| row.flush)),
            ("members", column(|row| row.members)),
            ("gradients", column(|row| row.gradients)),
            ("skips", column(|row| row.skips)),
            ("skipped", column(|row| row.skipped)),
            ("slowest", column(|row| row.slowest)),
            ("work", column(|row| row.work)),
            ("over_mean", column(|row| row.over_mean)),
            ("over_shortest", column(|row| row.over_shortest)),
            ("data", column(|row| row.data)),
            ("update", column(|row| row.update)),
            ("frozen", column(|row| row.frozen)),
            ("sender", column(|row| row.sender)),
            ("receiver", column(|row| row.receiver)),
        ]);
        Contents { version: VERSION, heading, names: self.names, rounds, events: self.events }
    }
}
