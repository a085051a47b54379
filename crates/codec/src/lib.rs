//! Floats to bits and back.
//!
//! A worker runs this once for every block of its gradient, whether it is a sender or the owner:
//!
//! ```text
//! input   = gradient + the decoded messages of its children
//! message = compress(input + feedback * residual)
//! staged  = residual + (input - decode(message))
//! ```
//!
//! That is `compressed`, which leaves the first line to `input` and the last to `stage`. The last is
//! the whole of conservation, which holds whatever `compress` does, because sender and receiver
//! decode a message to the very same bits (`docs/conservation.md`).
//!
//! To compress a block is to divide it by its row and column scales (`weights`, which `tally` and
//! `scales` learn from past sums), rotate it until it looks Gaussian (`rotation`), quantize it to a
//! uniform grid (`grid`), and send one scale with it that makes the result unbiased (`block`,
//! `header`). All of that is written once, over the vectors of `simd`, and gives the same bits on
//! every processor.
//!
//! `feedback` says how much of the residual is fed back, and `spikes` when a step must carry more
//! bits to deliver all of it. An owner also keeps part of each sum back for a while: see `holdback`.
//! A tensor whose error stays too high for its steps gets more bits: see `widening`.
//!
//! Zeros stay exactly zero (`mask`, `masked`), a tensor that nobody has added costs nothing
//! (`waiting`), and a few huge values are not quantized (`outliers`). A message that has any of
//! these travels in a form of its own: see `sparse`.
//!
//! A GPU gives the same bits, so a change to the arithmetic must be made in `crates/gpu/kernel` too.

// A closure or an iterator adaptor that is not inlined loses its caller's instruction set. The
// kernels therefore walk their vectors with plain indices, and their closures are `inlined!`.
#![allow(clippy::needless_range_loop)]

mod bits;
mod block;
mod checksum;
mod codec;
mod compressed;
mod context;
mod decode;
mod delivery;
mod dtype;
mod encode;
mod feedback;
mod findings;
mod grid;
mod header;
mod holdback;
mod hop;
mod input;
mod layout;
mod mask;
mod mask_code;
mod masked;
mod matrix;
mod measure;
mod message;
pub mod offload;
mod outliers;
mod peak;
mod plain;
mod random;
mod recent;
mod rotation;
#[cfg(test)]
mod same_bits;
mod scales;
mod settings;
mod simd;
mod sink;
mod source;
mod sparse;
mod spikes;
mod stage;
mod state;
mod swings;
mod tally;
mod vectors;
mod waiting;
mod weights;
mod widening;

pub use codec::Codec;
pub use decode::Place;
pub use dtype::Dtype;
pub use encode::{BadValue, Cause, Encode, Encoded, Fate};
pub use findings::Findings;
pub use holdback::Holdback;
pub use layout::{BLOCK_LEN, LEAST_EXTRA_BITS, Layout, MOST_EXTRA_BITS, TensorSpec};
pub use measure::Measure;
pub use message::Message;
pub use settings::{Scale, Settings, SettingsError};
pub use simd::simd_level;
pub use sink::Sink;
pub use source::Source;
pub use state::StateError;
pub use widening::{MEASURED_TENSORS, bits_to_ask};
