//! The command's allocator. A schedule frees and asks for the same few sizes millions of times, so
//! each thread hands back the block that it freed last, which is still in the cache. It never
//! returns a small one to the system. journal/a-faster-simulator.md compares it with glibc's and mimalloc.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::null_mut;

const GRAIN: usize = 16;
/// Larger sizes vary with the ring, so their blocks would pile up unused.
const CLASSES: usize = 64;

thread_local! {
    /// By size in grains, the first of a list of free blocks. Each begins with the next one's address.
    static FREE: [Cell<*mut u8>; CLASSES] = const { [const { Cell::new(null_mut()) }; CLASSES] };
}

pub struct Recycler;

fn class_of(layout: Layout) -> Option<usize> {
    Some(layout.size().div_ceil(GRAIN)).filter(|&class| class < CLASSES && layout.align() <= GRAIN)
}

// SAFETY: all blocks of a class have the size and alignment of its largest layout, and a block is
// in a list only from its `dealloc` to the next `alloc` that returns it.
unsafe impl GlobalAlloc for Recycler {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's layout has a size, so its class has too, and `dealloc` has written
        // an address to each block that is in a list.
        unsafe {
            let Some(class) = class_of(layout) else { return System.alloc(layout) };
            FREE.with(|free| match free[class].get() {
                block if block.is_null() => {
                    System.alloc(Layout::from_size_align_unchecked(class * GRAIN, GRAIN))
                }
                block => free[class].replace(block.cast::<*mut u8>().read()),
            })
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `alloc` gave the block for this layout. So it is the system's own, or else has
        // the room and the alignment for an address.
        unsafe {
            let Some(class) = class_of(layout) else { return System.dealloc(block, layout) };
            FREE.with(|free| block.cast::<*mut u8>().write(free[class].replace(block)));
        }
    }
}
