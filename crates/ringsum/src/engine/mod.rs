//! The step engine: one attempt's chunks, from the caller's gradient to the decoded sums.
//!
//! It touches no socket. [`Run`] takes frames and gradients, and says which job is due. A job is
//! performed on any thread, and what it made goes back to the run, which says where to send it.

mod job;
mod outbox;
mod outputs;
mod result;
mod routing;
mod run;
mod seal;
#[cfg(test)]
mod steady;
mod submission;
mod window;
mod workspace;

pub use job::{Done, chunk_digest};
pub use outbox::{Outbox, Piece};
pub use outputs::{Destination, Outputs, Writable};
pub use result::StepResult;
pub use routing::Routing;
pub use run::{Finished, Run};
pub use submission::{Gradient, Grounds, Readable, Refusal, Submission};
pub use workspace::Workspace;

/// A chunk's tensors, or its children. It seldom has more, so a job seldom allocates.
type Few<T> = smallvec::SmallVec<[T; 16]>;
