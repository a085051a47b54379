//! The simulated device's copies, and a replica's. Like a bus's, they need no GIL and no cache.

use std::thread;

use pyo3::prelude::*;

/// One core cannot copy as fast as a bus.
const LANES: usize = 4;
const STRIPE_BYTES: usize = 1 << 20;
/// Poisoning every value would take as long as the copy. This still hits each large chunk.
const POISON_EVERY: usize = 1 << 16;

/// The target's address, the source's, and the number of bytes.
type Transfer = (usize, usize, usize);

/// Makes NaNs of some values. Each target is an address, its bytes, and the bytes of one value.
///
/// # Safety
/// The targets must be memory that may be written.
#[pyfunction]
pub unsafe fn bus_poison(targets: Vec<(usize, usize, usize)>) {
    for (start, len, size) in targets {
        for at in (start..start + len).step_by(POISON_EVERY * size) {
            // SAFETY: the value lies in the target.
            unsafe { (at as *mut u8).write_bytes(0xff, size) };
        }
    }
}

/// The target's address picks the lane, so that copies to the same bytes keep their order.
///
/// # Safety
/// The memory must stay valid for the call, and no source may overlap a target.
#[pyfunction]
pub unsafe fn bus_copy(py: Python<'_>, transfers: Vec<Transfer>) {
    let mut lanes: [Vec<Transfer>; LANES] = Default::default();
    for (start, source, len) in transfers {
        for stripe in start / STRIPE_BYTES..(start + len).div_ceil(STRIPE_BYTES) {
            let first = start.max(stripe * STRIPE_BYTES);
            let end = (start + len).min((stripe + 1) * STRIPE_BYTES);
            lanes[stripe % LANES].push((first, source + (first - start), end - first));
        }
    }
    let carry = |lane: &Vec<Transfer>| {
        for &(target, source, len) in lane {
            // SAFETY: the caller vouches for the memory, and no two lanes share a stripe.
            unsafe { copy_past_cache(target as *mut u8, source as *const u8, len) };
        }
    };
    py.detach(|| {
        thread::scope(|scope| {
            let mut busy = lanes.iter().filter(|lane| !lane.is_empty());
            let ours = busy.next();
            busy.for_each(|lane| _ = scope.spawn(|| carry(lane)));
            ours.map(carry);
        });
    });
}

/// The same for one transfer, on the calling thread alone.
///
/// # Safety
/// As for [`bus_copy`].
#[pyfunction]
pub unsafe fn stream_copy(py: Python<'_>, target: usize, source: usize, len: usize) {
    // SAFETY: the caller vouches for the memory.
    py.detach(|| unsafe { copy_past_cache(target as *mut u8, source as *const u8, len) });
}

/// An ordinary store first reads its line, which would add half to the memory's traffic.
///
/// # Safety
/// As for [`std::ptr::copy_nonoverlapping`].
unsafe fn copy_past_cache(target: *mut u8, source: *const u8, len: usize) {
    let mut done = target.align_offset(64).min(len);
    // SAFETY: every access lies within `len` bytes, and the streamed ones are aligned.
    unsafe {
        target.copy_from_nonoverlapping(source, done);
        #[cfg(target_arch = "x86_64")]
        {
            use std::arch::x86_64::{_mm_loadu_si128, _mm_sfence, _mm_stream_si128};
            while len - done >= 64 {
                for at in [done, done + 16, done + 32, done + 48] {
                    _mm_stream_si128(target.add(at).cast(), _mm_loadu_si128(source.add(at).cast()));
                }
                done += 64;
            }
            _mm_sfence();
        }
        target.add(done).copy_from_nonoverlapping(source.add(done), len - done);
    }
}
