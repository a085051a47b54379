//! The *sparse* form of a message, for blocks that are not just one usual block after another.
//!
//! It has the length of a string of bits, that string, and then the bytes of the outliers and of
//! the blocks that are not zero. For each run the string has its [`Marks`], its outliers' places,
//! and its blocks' masks. A message of nothing but absent tensors is empty. The two forms never
//! have the same length, and that is how they are told apart, so the usual *full* form pays nothing
//! for this one.

use std::borrow::Cow;
use std::ops::Range;

use crate::bits::Bits;
use crate::feedback::Backlog;
use crate::header::Header;
use crate::layout::{Form, Layout, Offset, Run};
use crate::mask::{Mask, Masks};
use crate::mask_code::MaskCode;
use crate::masked;
use crate::message::Message;
use crate::outliers::Outliers;

/// What a message says of a tensor, for all the members whose parts it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Marks {
    /// None of them added it.
    pub is_absent: bool,
    /// It has no values. Only in a flush on request does an absent tensor have any.
    pub is_empty: bool,
    /// The last step's sum was thrown away, and their residuals with it.
    pub is_discarded: bool,
    /// One of them has just joined, and cannot know whether the last sum was thrown away.
    pub is_unjudged: bool,
    /// The largest that any of them has.
    pub backlog: Backlog,
    /// The most extra bits that any of them asks for. See `widening`.
    pub request: u8,
}

impl Marks {
    const USUAL: Self = Self {
        is_absent: false,
        is_empty: false,
        is_discarded: false,
        is_unjudged: false,
        backlog: Backlog::NONE,
        request: 0,
    };
    const REQUEST_BITS: usize = 3;
    pub const ABSENT: Self = Self { is_absent: true, is_empty: true, ..Self::USUAL };
}

/// All that a run has besides the bytes of its blocks.
#[derive(Clone, Debug, Default)]
pub struct Extras {
    pub marks: Marks,
    pub masks: Masks,
    pub outliers: Outliers,
}

impl Extras {
    pub fn is_none(&self) -> bool {
        self.marks == Marks::USUAL && self.masks.is_empty() && self.outliers.is_empty()
    }
}

/// Of a run in the full form.
pub static NO_EXTRAS: Extras =
    Extras { marks: Marks::USUAL, masks: Masks::NONE, outliers: Outliers::NONE };

/// `full` has each block in its usual place, however short it is. `extras` are by run, and may end early.
pub fn pack(
    layout: &Layout,
    blocks: Range<usize>,
    full: Message<'_>,
    extras: &[Extras],
) -> Vec<u8> {
    let runs =
        || layout.runs(blocks.clone()).zip(extras.iter().chain(std::iter::repeat(&NO_EXTRAS)));
    if runs().all(|(_, extras)| extras.marks == Marks::ABSENT) {
        return Vec::new();
    }
    let (mut bits, mut values) = (Bits::default(), Vec::with_capacity(full.bytes.len()));
    let mut offset = Offset::default();
    for (run, Extras { marks, masks, outliers }) in runs() {
        let bytes = &full.bytes[offset.bytes_of(&run, full.extra_bits)];
        offset = offset.after(run);
        for flag in [marks.is_absent, marks.is_empty, marks.is_discarded, marks.is_unjudged] {
            bits.push_flag(flag);
        }
        if marks.is_empty {
            continue;
        }
        marks.backlog.write(&mut bits);
        bits.push(marks.request.into(), Marks::REQUEST_BITS);
        outliers.write(&mut bits, &mut values);
        if run.form == Form::Plain || !bits.push_flag(!masks.is_empty()) {
            values.extend_from_slice(bytes);
            continue;
        }
        let mut code = MaskCode::new(layout, run);
        for (index, block) in bytes.chunks(run.block_message_len(full.extra_bits)).enumerate() {
            if bits.push_flag(!Header::read(block).is_zero()) {
                let mask = masks.get(index).copied().unwrap_or_default();
                if bits.push_flag(mask != Mask::NONE) {
                    code.write(index, mask, &mut bits);
                }
                let len = masked::message_len(&run, mask, run.hop_bits(full.extra_bits));
                values.extend_from_slice(&block[..len]);
            }
        }
    }
    let mut sparse = [&(bits.bytes().len() as u32).to_le_bytes(), bits.bytes(), &values].concat();
    if sparse.len() == full.bytes.len() {
        sparse.push(0);
    }
    sparse
}

/// Reads a message of either form, run by run. Any bytes are accepted.
pub struct Reader<'a> {
    layout: &'a Layout,
    /// What is left of the blocks' bytes.
    message: Message<'a>,
    /// `None` for the full form.
    bits: Option<Bits>,
    is_absent: bool,
}

/// One run of a message.
pub struct Part<'a> {
    pub extra_bits: i8,
    /// With each block in its usual place, unless the run is empty.
    pub bytes: Cow<'a, [u8]>,
    pub extras: Extras,
}

impl<'a> Reader<'a> {
    pub fn new(layout: &'a Layout, blocks: Range<usize>, message: Message<'a>) -> Self {
        if message.bytes.len() == layout.partial_sum_len(blocks, message.extra_bits) {
            return Self { layout, message, bits: None, is_absent: false };
        }
        let (len, rest) = message.bytes.split_first_chunk().unwrap_or((&[0; 4], &[]));
        let (bits, bytes) = rest.split_at(rest.len().min(u32::from_le_bytes(*len) as usize));
        let (bits, is_absent) = (Some(Bits::from_bytes(bits)), message.bytes.is_empty());
        Self { layout, message: Message { bytes, ..message }, bits, is_absent }
    }

    /// The runs must be asked for in order.
    pub fn part(&mut self, run: &Run) -> Part<'a> {
        let Message { extra_bits, bytes: rest } = &mut self.message;
        let block_len = run.block_message_len(*extra_bits);
        let mut part =
            Part { extra_bits: *extra_bits, bytes: Default::default(), extras: Extras::default() };
        let Extras { marks, masks, outliers } = &mut part.extras;
        if let Some(bits) = &mut self.bits {
            let [is_absent, is_empty, is_discarded, is_unjudged] =
                [(); 4].map(|()| bits.take_flag());
            let read = Marks { is_absent, is_empty, is_discarded, is_unjudged, ..Marks::USUAL };
            *marks = if self.is_absent { Marks::ABSENT } else { read };
            if marks.is_empty {
                return part;
            }
            marks.backlog = Backlog::read(bits);
            marks.request = bits.take(Marks::REQUEST_BITS) as u8;
            *outliers =
                Outliers::read(if run.form == Form::Plain { 0 } else { run.blocks }, bits, rest);
            if run.form != Form::Plain && bits.take_flag() {
                let (mut code, full) = (MaskCode::new(self.layout, *run), part.bytes.to_mut());
                full.resize(run.blocks * block_len, 0);
                for (index, block) in full.chunks_mut(block_len).enumerate() {
                    if !bits.take_flag() {
                        continue;
                    }
                    let mask = bits.take_flag().then(|| code.read(index, bits));
                    mask.into_iter().for_each(|mask| masks.push(index, mask));
                    let width = run.hop_bits(*extra_bits);
                    let len = masked::message_len(run, mask.unwrap_or_default(), width);
                    rest.split_off(..len)
                        .into_iter()
                        .for_each(|bytes| block[..len].copy_from_slice(bytes));
                }
                return part;
            }
        }
        let len = run.blocks * block_len;
        part.bytes = rest.split_off(..len).map_or_else(|| vec![0; len].into(), Into::into);
        part
    }
}
