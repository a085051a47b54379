//! Tensors on their way from the backward pass to the engine.
//!
//! The backward pass stands still while it hands one in. So it must not wait for the node's lock,
//! whose holder may itself be waiting for a core. The network's thread does that for it.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Node, State};
use crate::backend::Gradient;

#[derive(Default)]
pub struct Inbox {
    /// Held only to push a bucket, or pop one.
    tensors: Mutex<VecDeque<(usize, Gradient)>>,
    arrived: Notify,
}

impl Inbox {
    pub fn put(&self, gradients: Vec<(usize, Gradient)>) {
        self.tensors.lock().extend(gradients);
        self.wake();
    }

    /// Has the network's thread look for jobs.
    pub fn wake(&self) {
        self.arrived.notify_one();
    }

    /// Gives the worker all that it holds.
    pub fn collect(&self, state: &mut State, now: Duration) {
        for (tensor, gradient) in std::iter::from_fn(|| self.tensors.lock().pop_front()) {
            state.worker.supply(tensor, gradient, now);
        }
    }
}

impl Node {
    pub(super) async fn collect_tensors(&self) {
        loop {
            self.inbox.arrived.notified().await;
            self.pitch_in(|state, now| self.inbox.collect(state, now));
        }
    }
}
