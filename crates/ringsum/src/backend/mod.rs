//! The values, for the protocol's `Backend`: the CPU codec, the residual's files and the sums.

mod deferred;
mod outbox;
mod outputs;
mod result;
#[cfg(test)]
mod steady;
mod workspace;

pub use outbox::{Outbox, Piece};
pub use outputs::{Destination, Outputs, Writable};
pub use result::StepResult;
pub use workspace::{Gradient, Readable, Sums, Workspace};
