//! Tensors on their way from the backward pass to the engine.
//!
//! The backward pass stands still while it hands one in. So it must not wait for the node's lock,
//! whose holder may itself be waiting for a core. The network's thread does that for it.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Node, State};
use crate::engine::Gradient;

#[derive(Default)]
pub struct Inbox {
    /// Held only to push or pop one.
    tensors: Mutex<VecDeque<(usize, Gradient)>>,
    arrived: Notify,
}

impl Inbox {
    pub fn put(&self, tensor: usize, gradient: Gradient) {
        self.tensors.lock().push_back((tensor, gradient));
        self.wake();
    }

    /// Has the network's thread look for jobs.
    pub fn wake(&self) {
        self.arrived.notify_one();
    }

    /// Empties it into the submission. If there is none, the tensors are dropped.
    pub fn collect(&self, state: &mut State) {
        for (tensor, gradient) in std::iter::from_fn(|| self.tensors.lock().pop_front()) {
            state.supply(tensor, gradient);
        }
    }
}

impl State {
    /// Gives a tensor to the submission, and to its attempt if that has started.
    pub fn supply(&mut self, tensor: usize, gradient: Gradient) {
        let Some(submission) = &mut self.submission else { return };
        // A caller that was interrupted cannot know whether it has added the tensor already.
        let slot @ None = &mut submission.gradients[tensor] else { return };
        *slot = Some(gradient);
        (submission.supplied, submission.has_grown) = (submission.supplied + 1, true);
        self.run.iter_mut().for_each(|run| run.supply(tensor));
    }
}

impl Node {
    pub(super) async fn collect_tensors(&self) {
        loop {
            self.inbox.arrived.notified().await;
            let mut state = self.state.lock();
            self.inbox.collect(&mut state);
            self.pitch_in(&mut state);
        }
    }
}
