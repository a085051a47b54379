//! A frame's body: the length that its message has in the codec's full form, and then the message.
//!
//! The message itself may be of any length. The stated one tells a member whether the sender used the
//! same widths, and tells a worker that replays the step which blocks the frame holds.

pub const PREFIX_BYTES: usize = size_of::<u32>();

/// The stated length, and the message.
pub fn split(body: &[u8]) -> Option<(usize, &[u8])> {
    let (len, message) = body.split_first_chunk()?;
    Some((u32::from_le_bytes(*len) as usize, message))
}

pub fn message(body: &[u8]) -> &[u8] {
    &body[PREFIX_BYTES..]
}

/// Writes the prefix of a body in the full form. Returns that, and the room for the message.
pub fn begin(body: &mut [u8]) -> (&[u8], &mut [u8]) {
    let (prefix, message) = body.split_at_mut(PREFIX_BYTES);
    prefix.copy_from_slice(&(message.len() as u32).to_le_bytes());
    (prefix, message)
}
