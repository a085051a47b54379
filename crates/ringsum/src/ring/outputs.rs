//! Lets a caller take averages in its own memory and types. See [`crate::backend::Outputs`].

use std::sync::Arc;

use super::Ring;
use crate::Error;
use crate::backend::{Outputs, Shares, UploadQueue, Writable};

impl Ring {
    pub fn outputs(&self) -> &Outputs {
        &self.node.outputs
    }

    /// Has a replica's other processes do their shares of the codec's work. Between them all they
    /// have `reach` times this one's cores.
    pub fn share_out(&self, shares: Arc<Shares>, reach: f64) {
        self.node.share_out(shares, reach);
    }

    /// An upload queue in this memory, for [`Outputs::open`].
    pub fn uploads(&self, memory: Arc<dyn Writable>) -> Arc<UploadQueue> {
        // The uploader must never wait for the node's lock: its holder may be waiting for a replay,
        // and the replay for the uploader.
        let node = Arc::downgrade(&self.node);
        Arc::new(UploadQueue::new(memory, move || {
            node.upgrade().iter().for_each(|n| n.inbox.wake())
        }))
    }

    /// Decodes the step that the caller was last given once more, to the current destinations.
    /// That works in a job with a divisor, until the caller begins or is given another.
    pub fn decode_again(&self) -> Result<(), Error> {
        let result = self.last_result.lock().clone();
        let result = result.ok_or_else(|| Error::Failed("that step's result is gone".into()))?;
        // SAFETY: only attempts with the caller's gradient decode to the outputs, and it has handed
        // in none since that step, which was decoded after the jobs of earlier attempts had ended.
        unsafe { result.decode(&self.node.config, self.outputs(), self.node.threads()) };
        Ok(())
    }
}
