//! The codec, written again one value at a time, and the test that holds the real one to it.
//!
//! It shares no code with the crate. `same_bits.rs` in turn holds all instruction sets to each other.

#![allow(clippy::needless_range_loop)]

mod grid;
mod hop;
mod rotation;
mod scales;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use ringsum_codec::{Codec, Encode, Message, OWNER, Settings, TensorSpec};

use crate::hop::{Format, Tile};

const SEED: u64 = 11;
const SIDE: usize = 64;

/// SplitMix64, read by position.
fn draw(key: u64, position: u64) -> u64 {
    let mut z = key.wrapping_add(position.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

/// For each tile, where its 64 x 64 values lie in the tensor. Then the bits of a column's scale.
fn tiles(shape: [usize; 2]) -> (Vec<Vec<Option<usize>>>, usize) {
    let len = shape[0] * shape[1];
    let whole = (SIDE..).step_by(SIDE).find(|columns| columns % shape[1] == 0).unwrap();
    let folded = if len >= SIDE * whole { whole } else { SIDE / shape[1] * shape[1] };
    let columns = if shape[1] < 32 { folded } else { shape[1] };
    let column_bits = match len / columns {
        0..2 => 0,
        2..24 => 2,
        _ => 3,
    };
    let columns = if column_bits == 0 { SIDE } else { columns };
    let mut tiles = Vec::new();
    for top in (0..len.div_ceil(columns)).step_by(SIDE) {
        for left in (0..columns.min(len - top * columns)).step_by(SIDE) {
            let place = |at: usize| {
                let (row, column) = (top + at / SIDE, left + at % SIDE);
                Some(row * columns + column).filter(|&place| column < columns && place < len)
            };
            tiles.push((0..SIDE * SIDE).map(place).collect());
        }
    }
    (tiles, column_bits)
}

fn bits_of(values: &[f32]) -> Vec<u32> {
    // Adding zero gives both zeros one sign.
    values.iter().map(|value| (value + 0.0).to_bits()).collect()
}

/// Three members in a chain, whose hops have these `levels`. `size` takes a row and a column.
fn compare(shape: [usize; 2], levels: [u16; 3], size: fn(usize, usize) -> f32) {
    let mut settings = Settings { early_steps: 0, shrink: 0.0, ..Settings::new(2).unwrap() };
    settings.levels[..3].copy_from_slice(&[levels[0], levels[2], levels[1]]);
    let mut codec = Codec::new(vec![TensorSpec::new("", shape)], settings, SEED);
    let (layout, len) = (codec.layout().clone(), shape[0] * shape[1]);
    let (blocks, room) = (0..layout.block_count(), layout.buffer_len());
    let ((tiles, column_bits), mut random) = (tiles(shape), SmallRng::seed_from_u64(1));
    let mut real = vec![(vec![0.0; room], vec![0; room]); 3];
    let mut plain = vec![vec![Tile::new(); tiles.len()]; 3];

    for (step, factor) in (0..).zip([1.0, 1.0, 50.0, 1.0, 1e-3, 1e-41, 1e25, 1.0]) {
        codec.begin();
        let (mut message, mut child) = (Vec::new(), None);
        for (member, (sender, extra_bits)) in [(7, -1), (2, 1), (OWNER, 0)].into_iter().enumerate()
        {
            let value = |at: usize| {
                factor
                    * size(at / shape[1], at % shape[1])
                    * random.sample::<f32, _>(StandardNormal)
            };
            let gradient = Vec::from_iter((0..len).map(value));
            let (mut staged, mut staged_recent) = real[member].clone();
            let mut full = vec![0; layout.partial_sum_len(blocks.clone(), extra_bits)];
            let received =
                child.map(|(sender, extra_bits)| Message { sender, extra_bits, bytes: &message });
            let job = Encode {
                step,
                blocks: blocks.clone(),
                gradients: &[Some(gradient[..].into())],
                children: received.as_slice(),
                residual: &real[member].0,
                recent: &real[member].1,
                checksum: None,
                staged: &mut staged,
                staged_recent: &mut staged_recent,
                sender,
                extra_bits,
                message: &mut full,
            };
            let sparse = codec.encode(job).unwrap().sparse;
            // The masks, which come first in the sparse form, have tests of their own.
            let masks =
                sparse.as_ref().map_or(0, |it| 4 + bytemuck::pod_read_unaligned::<u32>(&it[..4]));
            (message, child) = (sparse.unwrap_or(full), Some((sender, extra_bits)));

            let (mut bytes, mut residual) = (Vec::new(), vec![0.0; room]);
            for (index, places) in tiles.iter().enumerate() {
                let key =
                    [step, sender.into(), places[0].unwrap() as u64].into_iter().fold(SEED, draw);
                let exists = places.iter().map(Option::is_some).collect();
                let format = Format { key, levels: levels[member], column_bits, exists };
                let gradient = places.iter().map(|place| place.map_or(0.0, |at| gradient[at]));
                let child = member.checked_sub(1).map(|child| plain[child][index].clone());
                let tile = &mut plain[member][index];
                bytes.extend(tile.hop(&format, gradient.collect(), child.as_ref()));
                put(&tile.residual, places, &mut residual);
            }
            let at = format!("{shape:?} at {levels:?}, member {member} in step {step}");
            assert!(message[masks as usize..].starts_with(&bytes), "the message of {at}");
            assert!(message.len() - masks as usize - bytes.len() <= 1, "the length of {at}");
            assert!(bits_of(&staged) == bits_of(&residual), "the residual of {at}");
            real[member] = (staged, staged_recent);
        }

        let (mut sums, mut expected) = (vec![0.0; len], vec![0.0; len]);
        let mut sink = Some(sums.as_mut_slice().into());
        _ = codec.decode(step, blocks.clone(), &message, |_| sink.take().unwrap());
        plain[2]
            .iter()
            .zip(&tiles)
            .for_each(|(tile, places)| put(&tile.sent, places, &mut expected));
        assert!(bits_of(&sums) == bits_of(&expected), "the sums of {shape:?} in step {step}");
    }
}

fn put(tile: &[f32], places: &[Option<usize>], tensor: &mut [f32]) {
    tile.iter()
        .zip(places)
        .for_each(|(&value, place)| place.iter().for_each(|&at| tensor[at] = value));
}

const SHAPES: [[usize; 2]; 10] = [
    [64, 128],
    [70, 100],
    [500, 9],
    [4120, 3],
    [3, 130],
    [17, 64],
    [1, 9],
    [1, 200],
    [1, 4700],
    [40, 33],
];

#[test]
fn dense_tensors_of_any_shape_give_the_references_bits() {
    for shape in SHAPES {
        compare(shape, [3, 8, 4], |_, _| 1.0);
        compare(shape, [2, 16, 4], |row, column| (1 + row % 7) as f32 / (1 + column % 31) as f32);
    }
}

#[test]
fn every_grid_gives_the_references_bits() {
    for levels in [[5, 6, 11], [32, 64, 128], [256, 3, 2]] {
        [[64, 64], [30, 70]].into_iter().for_each(|shape| compare(shape, levels, |_, _| 1.0));
    }
}

#[test]
fn zeros_and_peaks_give_the_references_bits() {
    let sizes: [fn(usize, usize) -> f32; 4] = [
        |row, column| (draw(row as u64, column as u64) % 2) as f32,
        |row, _| f32::from(row % 20 == 0),
        |row, column| f32::from(row >= column) * if row == column { 100.0 } else { 1.0 },
        |row, column| if (row, column) == (0, 5) { 1e6 } else { 1.0 },
    ];
    for size in sizes {
        SHAPES.into_iter().for_each(|shape| compare(shape, [3, 8, 4], size));
    }
}
