//! Where a worker's messages go. Each has its own, since one process may hold many workers.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use ringsum_protocol::Level;

use crate::descriptors::note_shortage;

/// Lines beyond this many unread ones are dropped: logging must never hold up a step.
const BACKLOG: usize = 1024;

#[derive(Clone)]
pub struct Log(SyncSender<(Level, String)>);

impl Log {
    /// The receiver ends once the worker has.
    pub fn channel() -> (Self, Receiver<(Level, String)>) {
        let (sender, receiver) = sync_channel(BACKLOG);
        (Self(sender), receiver)
    }

    pub(crate) fn say(&self, level: Level, line: String) {
        let line = if matches!(level, Level::Info) { line } else { note_shortage(line) };
        _ = self.0.try_send((level, line));
    }
}
