//! What a device's kernel is given and gives. `crates/gpu/kernel/buffers.h` has the same.

use std::sync::LazyLock;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice};

use crate::dtype::Words;
use crate::grid::{GRIDS, Steps};
use crate::ladder::LADDERS;
use crate::mask::Rows;
use crate::tiling::{ACROSS, SIDE};
use crate::{rotation, sketch};

/// The kernel has no constants of the rotation, the ladders, the sketch or the grids but these.
pub static TABLES: LazyLock<Vec<u8>> = LazyLock::new(|| {
    [&rotation::tables().concat(), bytes_of(&LADDERS), cast_slice(&sketch::SIGNS)].concat()
});

pub static GRID_TABLES: LazyLock<[GridTable; GRIDS.len()]> = LazyLock::new(|| {
    GRIDS.each_ref().map(|grid| GridTable {
        noise: grid.noise,
        levels: grid.levels.into(),
        digits: grid.digits() as u32,
        bits_of: std::array::from_fn(|digits| grid.bits_of(digits.min(grid.digits()))),
        steps: std::array::from_fn(|vectors| grid.steps(vectors.max(1))),
    })
});

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct GridTable {
    noise: f64,
    levels: u32,
    digits: u32,
    /// Of a symbol, by its digits.
    bits_of: [u32; 6],
    /// By the number of vectors.
    steps: [Steps; rotation::MOST + 1],
}

/// What all tiles of a launch share. The words from `keeps_sent` on that are no number are 0 or 1.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Pass {
    pub rule: [f64; 6],
    pub dtype: u32,
    pub children: u32,
    pub keeps_sent: u32,
    pub has_sketch: u32,
    pub factor: f32,
    pub has_gradient: u32,
    pub has_accounts: u32,
    pub column_bits: u32,
}

/// A [`Window`](crate::tiling::Window), and how our own message has it.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Tile {
    pub start: u64,
    pub packed_start: u64,
    pub key: u64,
    pub sketch_key: u64,
    /// Its stride, height, width and last width.
    pub sides: [u32; 4],
    pub grid: u32,
    /// With no more live values than this, it has the finest grid.
    pub most_sparse_count: u32,
    /// Whether its columns and its rows would have scales, were it full.
    pub may_scale: [u32; 2],
}

/// A tile in a message that is read. They come by tile, and within that by child.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Part {
    pub key: u64,
    /// Among the messages' bytes.
    pub at: u64,
    /// A bit for each column and each row that has a scale.
    pub scaled: [u64; 2],
    pub grid: u32,
    /// Among the masks. It is -1 if the message has nothing for the tile.
    pub mask: i32,
}

/// What the kernel has found of one tile.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Report {
    pub mask: Rows,
    /// Of the accounts that were read and those that were staged, unfinished.
    pub checksums: [[Words; ACROSS + 1]; 2],
    /// Of the gradient and of what was sent, for the even rows and the odd.
    pub sketches: [[[f32; SIDE]; 2]; 2],
    pub gradient_energy: f64,
    pub input_energy: f64,
    pub their_error: f64,
    pub error: f64,
    pub sent_energy: f64,
    pub waiting_energy: f64,
    pub staged_energy: f64,
    pub holdback: f64,
    /// Not zero if it has an extreme size or a bad value. Nothing else here then counts.
    pub is_rare: u64,
    /// Its message, but for the header's last byte.
    pub bytes: [u8; SIDE * SIDE + SIDE],
}
