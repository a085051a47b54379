//! The owed sum: all residuals of a ring, added up, for a checkpoint to hold or a leaver to leave.
//!
//! An *owed round* is a flush that takes no gradient, and whose sum goes to no caller. That sum joins
//! the state that all members share. In the next step that commits, unless that is plain or owed, each of the N members
//! adds 1/N of it to its residual. To load a checkpoint is to put its owed sum back. See
//! journal/the-owed-sum.md.

use bytes::Bytes;

use crate::encoding::encode;

#[derive(Clone, Debug, PartialEq)]
pub struct Owed {
    /// In a form that only the backend knows.
    pub values: Bytes,
    /// For the shared state's digest. It may be zero if members have voted on the values.
    pub digest: u64,
}

impl Owed {
    /// How the header of a worker's state begins. The `values` are that state's last bytes.
    pub fn header(owed: Option<&Self>) -> Vec<u8> {
        encode(&owed.map(|owed| owed.digest))
    }
}
