//! Keeps a panic from hanging a process that has run out of memory.
//!
//! Rust's own hook takes a lock to print a backtrace, and then allocates. If that fails, the report
//! of the failed allocation waits for the same lock, for ever. This module has a Rust runtime of its
//! own, so the hook is no other library's.

use std::io::{Write, stderr};
use std::panic::{set_hook, take_hook};

/// Several times what a backtrace takes, since other threads go on allocating.
const ROOM_BYTES: usize = 1 << 30;

pub fn report_without_hanging() {
    let usual = take_hook();
    set_hook(Box::new(move |panic| {
        let mut room = Vec::<u8>::new();
        let has_room = room.try_reserve_exact(ROOM_BYTES).is_ok();
        drop(std::hint::black_box(room));
        match has_room {
            true => usual(panic),
            false => _ = writeln!(stderr(), "ringsum is short of memory, and has {panic}"),
        }
    }));
}
