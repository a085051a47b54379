//! Random bits that every member can draw for itself, and that are part of the wire format.

/// A SplitMix64 stream, read by position.
#[derive(Clone, Copy, Debug)]
pub struct Key(pub u64);

impl Key {
    #[inline(always)]
    pub const fn draw(self, position: u64) -> u64 {
        let state = position.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut bits = self.0.wrapping_add(state);
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }

    /// A stream of its own for each `position`.
    #[inline(always)]
    pub fn child(self, position: u64) -> Self {
        Self(self.draw(position))
    }
}
