//! What the first process asks of another, which runs the same build.

use std::ops::Range;

use ringsum_codec::{Codec, Dtype, Encoded, Fate, Settings, TensorSpec};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::Regions;

#[derive(Serialize, Deserialize)]
pub enum Request<'a> {
    /// The regions' files follow it. It is answered with `()`.
    #[serde(borrow)]
    Begin(Attempt<'a>),
    /// Answered with an `Option<EncodeReply>`.
    #[serde(borrow)]
    Encode(EncodeJob<'a>),
    /// Answered with [`ringsum_codec::Findings`].
    #[serde(borrow)]
    Decode(DecodeJob<'a>),
}

/// Some bytes of one of the attempt's regions.
#[derive(Serialize, Deserialize)]
pub struct Span {
    pub region: usize,
    pub bytes: Range<usize>,
}

/// All that it takes to make a codec like the first process's.
#[derive(Serialize, Deserialize)]
pub struct Attempt<'a> {
    pub tensors: Vec<TensorSpec>,
    pub settings: Settings,
    pub divisor: Option<usize>,
    #[serde(borrow)]
    pub state: &'a Bytes,
    pub delivers_all: bool,
    pub fates: Vec<Fate>,
    /// In values.
    pub region_lens: Vec<usize>,
}

impl<'a> Attempt<'a> {
    pub fn of(codec: &Codec, state: &'a [u8], regions: &Regions) -> Self {
        Self {
            tensors: codec.layout().tensors().to_vec(),
            settings: codec.settings().clone(),
            divisor: codec.divisor_tensor(),
            state: Bytes::new(state),
            delivers_all: codec.delivers_all(),
            fates: codec.fates().to_vec(),
            region_lens: regions.iter().map(|(floats, _)| floats.len()).collect(),
        }
    }
}

/// See [`ringsum_codec::Encode`].
#[derive(Serialize, Deserialize)]
pub struct EncodeJob<'a> {
    pub step: u64,
    pub blocks: Range<usize>,
    /// Each with its type and factor.
    pub gradients: Vec<Option<(Span, Dtype, f32)>>,
    /// Each with its sender and its extra bits.
    #[serde(borrow)]
    pub children: Vec<(u32, i8, &'a Bytes)>,
    pub residual: Span,
    pub recent: Span,
    pub checksum: u64,
    pub staged: Span,
    pub staged_recent: Span,
    pub sender: u32,
    pub extra_bits: i8,
}

#[derive(Serialize, Deserialize)]
pub struct EncodeReply<'a> {
    pub encoded: Encoded,
    /// Empty if a sparse one takes its place.
    #[serde(borrow)]
    pub message: &'a Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct DecodeJob<'a> {
    pub step: u64,
    pub blocks: Range<usize>,
    #[serde(borrow)]
    pub result: &'a Bytes,
    /// Of each whole tensor's sums, if they are wanted.
    pub places: Vec<Option<(Span, Dtype)>>,
    pub factor: f32,
}
