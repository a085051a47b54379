//! Keeps connections between the calls of one burst, and closes them when the burst is over.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// A connection is closed once it has been idle for between one and two of these.
const IDLE: Duration = Duration::from_secs(2);

/// The idle connections to one endpoint.
pub(crate) struct Pool<C>(Arc<Mutex<Idle<C>>>);

struct Idle<C> {
    connections: Vec<(C, Instant)>,
    /// The pool has a task to close connections only while it has connections.
    has_closer: bool,
}

impl<C: Send + 'static> Pool<C> {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Idle { connections: Vec::new(), has_closer: false })))
    }

    pub fn take(&self) -> Option<C> {
        self.0.lock().connections.pop().map(|(connection, _)| connection)
    }

    pub fn give_back(&self, connection: C) {
        let mut idle = self.0.lock();
        idle.connections.push((connection, Instant::now()));
        if !std::mem::replace(&mut idle.has_closer, true) {
            tokio::spawn(close_idle(Arc::downgrade(&self.0)));
        }
    }

    pub fn clear(&self) {
        self.0.lock().connections.clear();
    }
}

async fn close_idle<C>(pool: Weak<Mutex<Idle<C>>>) {
    loop {
        sleep(IDLE).await;
        let Some(pool) = pool.upgrade() else { return };
        let mut idle = pool.lock();
        idle.connections.retain(|(_, since)| since.elapsed() < IDLE);
        if idle.connections.is_empty() {
            idle.has_closer = false;
            return;
        }
    }
}
