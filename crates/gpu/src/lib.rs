//! The codec's kernel for a GPU (`kernel/`), its emulation, and a check of any device's bits.
//!
//! No worker uses it yet: `journal/codec-on-the-gpu.md` says what is missing.

mod check;

pub use check::{Chain, check};
use half::f16;
use ringsum_codec::{Device, Launch};

/// Runs the host's build of the kernel. Its buffers must be aligned for their values.
pub struct Emulated;

unsafe extern "C" {
    fn ringsum_hop(buffers: *const usize, tiles: u32);
    fn ringsum_deliver(buffers: *const usize, tiles: u32);
}

impl Device for Emulated {
    fn launch(&self, launch: &mut Launch<'_>) {
        let (is_hop, tiles, (read, written)) = (launch.is_hop(), launch.tiles(), launch.buffers());
        let (read, written) =
            (read.map(|it| it.as_ptr() as usize), written.map(|it| it.as_mut_ptr() as usize));
        let kernel = if is_hop { ringsum_hop } else { ringsum_deliver };
        // SAFETY: a launch has the kernel's buffers, in its order and with room for its tiles.
        unsafe { kernel([&read[..], &written].concat().as_ptr(), tiles) }
    }
}

#[unsafe(no_mangle)]
extern "C" fn ringsum_to_float16(value: f32) -> u16 {
    f16::from_f32(value).to_bits()
}

#[unsafe(no_mangle)]
extern "C" fn ringsum_from_float16(bits: u16) -> f32 {
    f16::from_bits(bits).to_f32()
}
