//! What travels between workers, and how it is written and read.
//!
//! The usual, *full* form is just the bytes of each tile, one after another. The *sparse* form
//! starts with the length of a string of bits, and that string. For each tensor it has its
//! [`Marks`], and the masks of its tiles. A message of nothing but absent tensors is empty. The two
//! forms never have the same length, and that is how they are told apart, so the full form pays
//! nothing for the other.

use serde::{Deserialize, Serialize};

use crate::bits::Bits;
use crate::layout::Run;
use crate::mask::Mask;
use crate::mask_code::MaskCode;
use crate::random::Key;
use crate::simd::{Line, prefetch};
use crate::tile::{Format, TileCodec};
use crate::tiling::Window;

/// The `sender` of a step's result.
pub const OWNER: u32 = 0;

/// The encoded form of a range of blocks.
#[derive(Clone, Copy, Debug)]
pub struct Message<'a> {
    /// As it was [encoded](crate::Encode::sender).
    pub sender: u32,
    /// How many more bits a value than in the result.
    pub extra_bits: i8,
    pub bytes: &'a [u8],
}

/// What a message says of a tensor, for all the members whose parts it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    /// None of them added it.
    pub is_absent: bool,
    /// It has no values. Only in a flush on request does an absent tensor have any.
    pub is_empty: bool,
    /// The last step's sum was thrown away, and their residuals with it.
    pub is_discarded: bool,
    /// One of them has just joined, and cannot know whether the last sum was thrown away.
    pub is_unjudged: bool,
}

impl Marks {
    const BITS: usize = 4;
    const ABSENT: Self = Self::from_bits(0b11);

    const fn from_bits(bits: u64) -> Self {
        Self {
            is_absent: bits & 1 != 0,
            is_empty: bits & 2 != 0,
            is_discarded: bits & 4 != 0,
            is_unjudged: bits & 8 != 0,
        }
    }

    fn to_bits(self) -> u64 {
        let flags = [self.is_unjudged, self.is_discarded, self.is_empty, self.is_absent];
        flags.into_iter().fold(0, |bits, flag| bits << 1 | u64::from(flag))
    }
}

/// What the writer and the reader of a message keep alike.
#[derive(Clone)]
struct Context {
    /// Each sender has rotations of its own, so that no two members' errors are related.
    key: Key,
    extra_bits: i8,
    bits: Bits,
    masks: MaskCode,
}

impl Context {
    fn new(step_key: Key, sender: u32, extra_bits: i8, bits: Bits) -> Self {
        Self { key: step_key.child(sender.into()), extra_bits, bits, masks: MaskCode::NEW }
    }

    fn tile(&self, run: &Run, window: &Window) -> (Format, Key) {
        let format = run.format(self.extra_bits).expect("a plain run has no compressed tiles");
        (format, self.key.child(run.place_of(window) as u64))
    }
}

/// Writes a message, run by run.
pub struct Writer<'a> {
    context: Context,
    /// As long as the full form.
    room: &'a mut [u8],
    used: usize,
    /// Where this run's marks and bytes begin.
    run_starts: (usize, usize),
    is_all_absent: bool,
}

impl<'a> Writer<'a> {
    pub fn new(step_key: Key, sender: u32, extra_bits: i8, room: &'a mut [u8]) -> Self {
        let context = Context::new(step_key, sender, extra_bits, Bits::default());
        Self { context, room, used: 0, run_starts: (0, 0), is_all_absent: true }
    }

    pub fn begin_run(&mut self) {
        self.run_starts = (self.context.bits.at, self.used);
        self.context.bits.at += Marks::BITS;
    }

    /// Room for the run's next tile, unless its `mask` is empty. It would be `full` without zeros.
    #[inline(always)]
    pub fn tile<'b>(
        &mut self,
        (run, window): (&Run, &Window),
        mask: &'b Mask,
        full: &Mask,
    ) -> Option<(TileCodec<'b>, &mut [u8])> {
        let (format, key) = self.context.tile(run, window);
        self.context.masks.write(mask, full, &mut self.context.bits);
        let codec = (mask.count > 0).then(|| TileCodec::new(format, mask, full, key))?;
        fetch_after(&self.room[self.used..], codec.len());
        Some((codec, self.take(codec.len())))
    }

    /// How a tile would be written if it had no zeros.
    pub fn full_tile<'b>(
        &self,
        (run, window): (&Run, &Window),
        full: &'b Mask,
    ) -> (TileCodec<'b>, Format) {
        let (format, key) = self.context.tile(run, window);
        (TileCodec::new(format, full, full, key), format)
    }

    /// Room for all of a plain run.
    pub fn plain(&mut self, run: &Run) -> &mut [u8] {
        self.take(run.values.len() * size_of::<f32>())
    }

    /// A run that `is_empty` must have had no tiles.
    pub fn end_run(&mut self, marks: Marks) {
        self.context.bits.set(self.run_starts.0, marks.to_bits());
        self.is_all_absent &= marks == Marks::ABSENT;
        if marks.is_empty {
            self.used = self.run_starts.1;
        }
    }

    /// The sparse form, unless the full one has been written.
    pub fn finish(self) -> Option<Vec<u8>> {
        let bits = Some(self.context.bits.bytes()).filter(|bits| !bits.is_empty())?;
        if self.is_all_absent {
            return Some(Vec::new());
        }
        let len = (bits.len() as u32).to_le_bytes();
        let mut sparse = [&len, bits, &self.room[..self.used]].concat();
        if sparse.len() == self.room.len() {
            sparse.push(0);
        }
        Some(sparse)
    }

    fn take(&mut self, len: usize) -> &mut [u8] {
        self.used += len;
        &mut self.room[self.used - len..self.used]
    }
}

/// Reads a message of either form, run by run. Any bytes are accepted, and what they lack is zero.
#[derive(Clone)]
pub struct Reader<'a> {
    context: Context,
    rest: &'a [u8],
    is_all_absent: bool,
    /// Of this run.
    pub marks: Marks,
    /// Whether this run's values are added. They must be read either way.
    pub counts: bool,
    /// This run's bytes, if it is plain.
    pub plain: &'a [u8],
}

impl<'a> Reader<'a> {
    pub fn new(step_key: Key, message: Message<'a>, full_len: usize) -> Self {
        let Message { sender, extra_bits, bytes } = message;
        let (bits, rest) = if bytes.len() == full_len {
            (&[][..], bytes)
        } else {
            let (len, rest) = bytes.split_first_chunk().unwrap_or((&[0; 4], &[]));
            rest.split_at(rest.len().min(u32::from_le_bytes(*len) as usize))
        };
        let context = Context::new(step_key, sender, extra_bits, Bits::from_bytes(bits));
        let (marks, is_all_absent) = (Marks::default(), bytes.is_empty());
        Self { context, rest, is_all_absent, marks, counts: true, plain: &[] }
    }

    /// Unless the run is empty or plain, each of its tiles must then be read.
    pub fn begin_run(&mut self, run: &Run) {
        self.marks = match self.is_all_absent {
            true => Marks::ABSENT,
            false => Marks::from_bits(self.context.bits.take(Marks::BITS)),
        };
        self.counts = !self.marks.is_empty;
        let is_plain = self.counts && run.format(self.context.extra_bits).is_none();
        let len = if is_plain { run.values.len() * size_of::<f32>() } else { 0 };
        self.plain = self.rest.split_off(..len).unwrap_or_default();
    }

    /// The run's next tile, unless that is all zeros.
    #[inline(always)]
    pub fn tile<'b>(
        &'b mut self,
        (run, window): (&Run, &Window),
        full: &'b Mask,
    ) -> Option<(TileCodec<'b>, &'a [u8])> {
        if self.marks.is_empty {
            return None;
        }
        let (format, key) = self.context.tile(run, window);
        let mask = self.context.masks.read(full, &mut self.context.bits);
        let codec = (mask.count > 0).then(|| TileCodec::new(format, mask, full, key))?;
        fetch_after(self.rest, codec.len());
        self.rest.split_off(..codec.len()).filter(|_| self.counts).map(|bytes| (codec, bytes))
    }
}

/// Asks for the tile after the one of this length, which is likely to be as long.
#[inline(always)]
fn fetch_after(bytes: &[u8], len: usize) {
    for at in (len..2 * len).step_by(size_of::<Line>()) {
        prefetch(bytes.as_ptr().wrapping_add(at));
    }
}
