//! A frame's body: the length that its message has in the codec's full form, and then the message.
//!
//! The message itself may be of any length. The stated one tells a member whether the sender used the
//! same widths, and tells a worker that replays the step which blocks the frame holds. Between the
//! two there may be [rows](super::rows), after their own length.

pub const PREFIX_BYTES: usize = size_of::<u32>();
/// A bit of the stated length.
const HAS_ROWS: u32 = 1 << 31;

/// The stated length, and the message.
pub fn split(body: &[u8]) -> Option<(usize, &[u8])> {
    parts(body).map(|(len, _, message)| (len, message))
}

pub fn message(body: &[u8]) -> &[u8] {
    parts(body).map_or(&[], |(.., message)| message)
}

pub fn rows(body: &[u8]) -> &[u8] {
    parts(body).map_or(&[], |(_, rows, _)| rows)
}

fn parts(body: &[u8]) -> Option<(usize, &[u8], &[u8])> {
    let (len, rest) = body.split_first_chunk()?;
    let (len, (rows, message)) = match u32::from_le_bytes(*len) {
        len if len & HAS_ROWS == 0 => (len, (&[][..], rest)),
        len => {
            let (rows_len, rest) = rest.split_first_chunk()?;
            (len & !HAS_ROWS, rest.split_at_checked(u32::from_le_bytes(*rows_len) as usize)?)
        }
    };
    Some((len as usize, rows, message))
}

/// Writes the prefix of a body in the full form. Returns that, and the room for the message.
pub fn begin(body: &mut [u8]) -> (&[u8], &mut [u8]) {
    let (prefix, message) = body.split_at_mut(PREFIX_BYTES);
    prefix.copy_from_slice(&(message.len() as u32).to_le_bytes());
    (prefix, message)
}

/// A body in any other form, after the `prefix` that [`begin`] has written.
pub fn join(prefix: &[u8], rows: &[u8], message: &[u8]) -> Vec<u8> {
    if rows.is_empty() {
        return [prefix, message].concat();
    }
    let len = bytemuck::pod_read_unaligned::<u32>(prefix) | HAS_ROWS;
    [&len.to_le_bytes(), &(rows.len() as u32).to_le_bytes(), rows, message].concat()
}
