//! Tensors on their way from the backward pass to the engine.
//!
//! The backward pass stands still while it hands one in. So that takes neither the node's lock,
//! whose holder may be waiting for a core, nor a system call to wake a thread. The first tensor of
//! a step wakes the network's thread, which then comes back for more until the step is finished.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Node, State};
use crate::engine::Gradient;

/// The longest that a tensor lies here. The last ones do not wait: finishing collects them.
const COLLECT_EVERY: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Inbox {
    /// Taken after the node's state, if both are.
    contents: Mutex<Contents>,
    opened: Notify,
}

#[derive(Default)]
struct Contents {
    tensors: Vec<(usize, Gradient)>,
    /// Whether the network's thread keeps coming back.
    is_open: bool,
}

impl Inbox {
    pub fn put(&self, tensor: usize, gradient: Gradient) {
        let mut contents = self.contents.lock();
        contents.tensors.push((tensor, gradient));
        let was_open = std::mem::replace(&mut contents.is_open, true);
        drop(contents);
        if !was_open {
            self.opened.notify_one();
        }
    }

    /// Hands over the last tensors of a step. With no submission, they are dropped.
    pub fn close(&self, state: &mut State) {
        self.contents.lock().is_open = false;
        self.collect(state);
    }

    /// Returns whether more may come.
    fn collect(&self, state: &mut State) -> bool {
        let mut contents = self.contents.lock();
        state.supply(contents.tensors.drain(..));
        contents.is_open
    }
}

impl State {
    /// Gives tensors to the submission, and to its attempt if that has started.
    pub fn supply(&mut self, tensors: impl IntoIterator<Item = (usize, Gradient)>) {
        let Some(submission) = &mut self.submission else { return };
        for (tensor, gradient) in tensors {
            assert!(submission.gradients[tensor].replace(gradient).is_none(), "added twice");
            self.run.iter_mut().for_each(|run| run.supply(tensor));
        }
    }
}

impl Node {
    pub(super) async fn collect_tensors(&self) {
        loop {
            self.inbox.opened.notified().await;
            while self.update(|state, _| self.inbox.collect(state)) {
                tokio::time::sleep(COLLECT_EVERY).await;
            }
        }
    }
}
