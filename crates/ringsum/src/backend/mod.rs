//! The values, for the protocol's `Backend`: the CPU codec, the residual's files and the sums.

mod body;
mod deferred;
mod discard;
mod gpus;
mod holdbacks;
mod keeper;
mod outputs;
pub(crate) mod owed;
mod requests;
mod result;
mod shares;
#[cfg(test)]
mod steady;
mod upload_queue;
mod workspace;

pub use gpus::Gpus;
pub use outputs::{Destination, Outputs, Writable};
pub use result::StepResult;
pub use shares::{Borrowed, Shares, lend, serve};
pub use upload_queue::{Piece, UploadQueue};
pub use workspace::{Gradient, Readable, Sums, Workspace};
