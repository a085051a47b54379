//! Asks for more bits for the tensors whose error the last votes showed to be too high.
//!
//! A worker that replays a step has none of its votes. So a request goes into our next message of
//! its tensor, and only the result, which everyone has, changes a width.

use ringsum_codec::Codec;

/// Tensors, each with the extra bits that it needs.
#[derive(Default)]
pub struct Requests(pub Vec<(usize, u8)>);

impl Requests {
    /// For an attempt that has just begun.
    pub fn apply(&self, codec: &mut Codec) {
        self.0.iter().for_each(|&(tensor, bits)| codec.requests_mut()[tensor] = bits);
    }

    /// After a commit. None outlives a flush, so that a job which resumes from it has the same bits.
    pub fn forget_sent(&mut self, absent: &[usize], is_flush: bool) {
        self.0.retain(|(tensor, _)| !is_flush && absent.binary_search(tensor).is_ok());
    }
}
