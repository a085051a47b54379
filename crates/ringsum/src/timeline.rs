//! What a worker's threads did and when, for finding where a step's time goes.
//!
//! It is off until it is started, and then costs a note one load. While on, it allocates only
//! beyond its first million events.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ringsum_engine::Pass;
use ringsum_protocol::Label;

const MOST_RESERVED: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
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
}

pub struct Event {
    pub activity: Activity,
    pub thread: Thread,
    /// Since the timeline was started.
    pub start: Duration,
    /// Zero for what happens in an instant.
    pub length: Duration,
}

struct Recording {
    origin: Instant,
    events: Vec<Event>,
    limit: usize,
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
        let origin = Instant::now();
        let events = Vec::with_capacity(limit.min(MOST_RESERVED));
        *self.recording.lock() = Some(Recording { origin, events, limit });
        self.on.store(true, Relaxed);
    }

    /// Returns the events in the order in which they ended.
    pub fn stop(&self) -> Vec<Event> {
        self.on.store(false, Relaxed);
        self.recording.lock().take().map(|recording| recording.events).unwrap_or_default()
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
        if let Some(Recording { origin, events, limit }) = &mut *self.recording.lock()
            && events.len() < *limit
        {
            let start = began.duration_since(*origin);
            events.push(Event { activity, thread: std::thread::current(), start, length });
        }
    }
}
