//! Rings that are too large for the seeds that each of `scripts/` gets.

use ringsum_sim::{cores, sweep};

/// Inner members of the tree die, one while it passes the others' deaths on.
#[test]
fn a_large_ring_outlives_its_inner_members_and_then_a_silent_tenth() {
    let script = "ring 100 min 51 patient
        await all counts
        kill w1 w10 w11
        await w0 stopped
        kill w0
        within 3s w2-w9 counts
        start w0 w1 w10 w11
        within 10s all counts
        cut w10-w19 from w0-w9 w20-w99 store
        within 6s w0-w9 w20-w99 counts";
    let (stats, failures) = sweep(0..8, Some(&script.parse().unwrap()), cores(), 1);
    assert!(failures.is_empty() && stats.missed_marks.is_empty(), "{failures:?}");
}
