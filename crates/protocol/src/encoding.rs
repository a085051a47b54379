//! Our own values as bytes, and as hashes of those.

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

/// A hash that is the same on every machine.
pub fn digest(value: &impl Serialize) -> u64 {
    xxh3_64(&encode(value))
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(32)).expect("our types all serialize")
}
