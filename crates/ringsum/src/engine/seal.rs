//! The chunk that ends a member's part in an attempt, and that carries the roll before its values.

use ringsum_protocol::Roll;

use crate::net::Frame;

/// It is held back until the caller has finished. Nobody can then be ready before every caller has,
/// and a caller can refuse its input, or ask for a flush, up to the last.
pub const SEAL: usize = 0;

/// Any chunk's roll, which is empty but for the seal's, and the rest of its payload.
pub fn split(frame: &Frame) -> Option<(Roll, &[u8])> {
    match frame.label.chunk {
        SEAL => postcard::take_from_bytes(frame.payload()).ok(),
        _ => Some((Roll::default(), frame.payload())),
    }
}

/// The values or the refusal in a frame that has been checked.
pub fn body(frame: &Frame) -> &[u8] {
    split(frame).expect("it was checked when it came").1
}
