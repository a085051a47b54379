//! Floats to bits and back.
//!
//! A tensor is cut into tiles of up to 64 x 64 values (`tiling`). A worker does this to each tile,
//! whether it is a sender or the owner (`hop`):
//!
//! ```text
//! input    = gradient + the decoded messages of its children
//! size     = |input|
//! message  = compress(input + pay(size * recent) + pay(residual))
//! residual = residual + (input - decode(message))
//! recent   = 0.98 * recent + (input - decode(message)) / size
//! ```
//!
//! The residual's line is the whole of conservation. It holds whatever `compress` does, because
//! sender and receiver decode a message to the very same bits (`docs/conservation.md`). `recent`
//! holds the same errors in units of their own steps, so that they also cancel after clipping.
//! `pay` gives back a small part of an account, and never much beside the tile's size. So whatever
//! came before, a step's error is bounded by its own size. An owner also delivers a part of each
//! sum slowly. See `rule`, and `journal/two-accounts.md`.
//!
//! To compress a tile (`tile`) is to divide it by row and column scales that are taken from it and
//! sent with it (`scales`), rotate it until it looks Gaussian (`rotation`), quantize it to a uniform
//! grid (`grid`), and send one factor that makes the result unbiased (`header`). All of that is
//! written once, over the vectors of `simd`, and gives the same bits on every processor.
//!
//! Zeros stay exactly zero (`mask`), and a tensor that nobody has added costs nothing (`message`).
//! Exact tensors and flushes travel as float32 (`plain`).
//!
//! What the error adds to Adam's second moment can be taken out again (`moment`).

// A closure or an iterator adaptor that is not inlined loses its caller's instruction set. The
// kernels therefore walk their vectors with plain indices, and their closures are `inlined!`.
#![allow(clippy::needless_range_loop)]

mod accounts;
mod bits;
mod checksum;
mod codec;
mod decode;
mod dtype;
mod earlier_states;
mod encode;
mod energy;
mod frame;
mod grid;
mod header;
mod hop;
mod job;
mod ladder;
mod layout;
mod mask;
mod mask_code;
mod measure;
mod memory;
mod message;
mod moment;
mod offload;
mod packing;
mod plain;
mod random;
mod rotation;
mod rule;
#[cfg(test)]
mod same_bits;
mod scales;
mod settings;
mod simd;
mod sketch;
mod state;
mod strided;
mod tile;
mod tiling;

pub use codec::{Codec, MEASURED_TENSORS};
pub use decode::Place;
pub use dtype::Dtype;
pub use encode::{BadValue, Cause, Encode, Encoded, Fate};
pub use layout::{Layout, TensorSpec};
pub use measure::{Findings, Measure};
pub use memory::{Sink, Source};
pub use message::{Message, OWNER};
pub use moment::{Correction, Limits, correct};
pub use offload::{Device, Launch};
pub use settings::{LEAST_EXTRA_BITS, MOST_EXTRA_BITS, Settings, SettingsError};
pub use simd::simd_level;
pub use sketch::{BUCKETS, Sketch, Sketches};
pub use state::StateError;
pub use tiling::{MOST_BLOCK_LEN, Tiling};
