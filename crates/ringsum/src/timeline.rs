//! What a worker's threads did and when, for finding where a step's time goes.
//!
//! It is off until it is started, and then costs a note one load. While on, it allocates only
//! beyond its first million events.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ringsum_engine::Pass;
use ringsum_protocol::{Label, Told};
use serde::{Deserialize, Serialize};

use crate::phases::Phases;

const MOST_RESERVED: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Activity {
    Add {
        tensor: usize,
    },
    Finish,
    Encode {
        chunk: usize,
    },
    Decode {
        chunk: usize,
    },
    /// A frame is queued on a link. A `result` is on its way back from the chunk's owner.
    Send {
        chunk: usize,
        result: bool,
    },
    /// A link has handed queued frames to its socket.
    Write {
        bytes: usize,
    },
    Receive {
        chunk: usize,
        result: bool,
    },
    Ready,
    Commit,
}

impl Activity {
    pub(crate) fn send(label: Label) -> Self {
        Self::Send { chunk: label.chunk, result: label.pass == Pass::Gather }
    }

    pub(crate) fn receive(label: Label) -> Self {
        Self::Receive { chunk: label.chunk, result: label.pass == Pass::Gather }
    }

    fn describe(self) -> (&'static str, Option<usize>) {
        match self {
            Self::Add { tensor } => ("add", Some(tensor)),
            Self::Finish => ("finish", None),
            Self::Encode { chunk } => ("encode", Some(chunk)),
            Self::Decode { chunk } => ("decode", Some(chunk)),
            Self::Send { chunk, result: false } => ("send message", Some(chunk)),
            Self::Send { chunk, result: true } => ("send result", Some(chunk)),
            Self::Write { bytes } => ("write", Some(bytes)),
            Self::Receive { chunk, result: false } => ("receive message", Some(chunk)),
            Self::Receive { chunk, result: true } => ("receive result", Some(chunk)),
            Self::Ready => ("ready", None),
            Self::Commit => ("commit", None),
        }
    }
}

/// Its name, its chunk, tensor or bytes, its thread, and its start and length in seconds.
pub type Span = (String, Option<usize>, String, f64, f64);

/// What a command asks to have recorded.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Trace {
    pub id: u64,
    /// Whole ones, from the next commit on.
    pub rounds: usize,
    /// Otherwise it has only each round's phases.
    pub has_chunks: bool,
}

struct Event {
    activity: Activity,
    thread: Thread,
    /// Since the timeline was started.
    start: Duration,
    /// Zero for what happens in an instant.
    length: Duration,
}

pub(crate) struct Recording {
    origin: Instant,
    /// In the order in which they ended.
    events: Vec<Event>,
    limit: usize,
    /// `None` if the caller has started it.
    trace: Option<Trace>,
    phases: Phases,
}

impl Recording {
    fn new(limit: usize, trace: Option<Trace>) -> Self {
        let events = Vec::with_capacity(limit.min(MOST_RESERVED));
        Self { origin: Instant::now(), events, limit, trace, phases: Phases::default() }
    }

    fn is_complete(&self) -> bool {
        self.trace.is_some_and(|trace| self.phases.rounds >= trace.rounds)
    }

    pub fn traced(self) -> Vec<Span> {
        self.phases.spans.into_iter().chain(spans(self.events)).collect()
    }
}

fn spans(events: Vec<Event>) -> impl Iterator<Item = Span> {
    // Threads of one kind share a name, so they are numbered as they first appear.
    let mut numbers = HashMap::new();
    events.into_iter().map(move |Event { activity, thread, start, length }| {
        let next = numbers.len();
        let thread = match thread.name().and_then(|name| name.strip_prefix("ringsum-")) {
            Some(kind) => format!("{kind} {}", numbers.entry(thread.id()).or_insert(next)),
            None => "caller".to_owned(),
        };
        let (name, subject) = activity.describe();
        (name.to_owned(), subject, thread, start.as_secs_f64(), length.as_secs_f64())
    })
}

#[derive(Default)]
pub struct Timeline {
    /// Spares the lock and the clock while there is no recording.
    on: AtomicBool,
    recording: Mutex<Option<Recording>>,
}

impl Timeline {
    /// Starts afresh. Events beyond the first `limit` are dropped.
    pub fn start(&self, limit: usize) {
        let recording = &mut *self.recording.lock();
        *recording = Some(Recording::new(limit, None));
        self.on.store(true, Relaxed);
    }

    /// Returns the events in the order in which they ended.
    pub fn stop(&self) -> Vec<Span> {
        self.on.store(false, Relaxed);
        let recording = self.recording.lock().take();
        recording.into_iter().flat_map(|it| spans(it.events)).collect()
    }

    /// It stops by itself, since the command may go. It is refused while the caller records.
    pub(crate) fn start_trace(&self, trace: Trace) -> bool {
        let recording = &mut *self.recording.lock();
        if recording.as_ref().is_some_and(|it| it.trace.is_none()) {
            return false;
        }
        let limit = if trace.has_chunks { MOST_RESERVED } else { 0 };
        *recording = Some(Recording::new(limit, Some(trace)));
        self.on.store(true, Relaxed);
        true
    }

    /// Once it is complete.
    pub(crate) fn take_trace(&self, id: u64) -> Option<Recording> {
        let is_due =
            |it: &mut Recording| it.is_complete() && it.trace.is_some_and(|it| it.id == id);
        self.recording.lock().take_if(is_due)
    }

    pub(crate) fn note_times(&self, told: Told) {
        if self.on.load(Relaxed)
            && let Some(recording) = &mut *self.recording.lock()
        {
            recording.phases.told = told;
        }
    }

    pub(crate) fn mark(&self, activity: Activity) {
        if self.on.load(Relaxed) {
            self.push(activity, Instant::now(), Duration::ZERO);
        }
    }

    pub(crate) fn span<T>(&self, activity: Activity, work: impl FnOnce() -> T) -> T {
        let began = self.on.load(Relaxed).then(Instant::now);
        let result = work();
        if let Some(began) = began {
            self.push(activity, began, began.elapsed());
        }
        result
    }

    fn push(&self, activity: Activity, began: Instant, length: Duration) {
        let Some(recording) = &mut *self.recording.lock() else { return };
        let start = began.duration_since(recording.origin);
        if recording.events.len() < recording.limit {
            recording.events.push(Event {
                activity,
                thread: std::thread::current(),
                start,
                length,
            });
        }
        if recording.trace.is_some() {
            recording.phases.follow(activity, start.as_secs_f64());
            self.on.store(!recording.is_complete(), Relaxed);
        }
    }
}
