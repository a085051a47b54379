//! The values, for the protocol's `Backend`: the CPU codec, the residual's files and the sums.

mod body;
mod debts;
mod discard;
pub(crate) mod heir;
mod keeper;
mod outputs;
pub(crate) mod owed;
mod result;
mod rows;
mod shares;
#[cfg(test)]
mod steady;
mod upload_queue;
mod workspace;

pub use outputs::{Destination, Outputs, Writable};
pub use result::StepResult;
pub use rows::{MOST_ROWS_BYTES, ROWS_EXPANSION, RowSum, Rows};
pub use shares::{Shares, serve};
pub use upload_queue::{Piece, UploadQueue};
pub use workspace::{Gradient, Readable, Sums, Workspace};
